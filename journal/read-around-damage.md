# A read gave EIO for a block that a mirror had

**Found by** an intermittent failure of `TestSilentCorruptionIsNeverReadAndIsRepaired`, and by the independent test of the operator's tools. A read
failed with "damaged on every mirror" if the intact mirror was offline, or if the repair that combines two damaged mirrors took over 5 s.

**Cause.** During a repair a layout lists only the source. The client guessed from a timeout that no other mirror would help.

**Fix.** After two such layouts, the client reads through the MDS. That halves the range until each part is readable on some complete mirror, so it waits
for no repair. For a block that none has, it answers `NFS4ERR_DELAY` while an offline or replaced mirror may supply it, and otherwise `EIO`.

Waiting for the end of a new healing round was rejected. Each round reads the whole damaged mirror, so every read of a lost block in a large file would take minutes.

**Cost.** Such a read waits for an offline server until that returns or is dead. A lost block now fails at once, not after 5 s. Clients of 573aadc keep their timeout.

**Tests.** `mds/read-of-damaged-block-gives-up` has both cases. It failed 1 of 1 runs at 573aadc, in the first case, and passes 1 of 1. Its first
version hung, because its shell closed a descriptor on the mount that it had paused. `TestDamageIsFinalOnlyWithoutOfflineMirror` has the decision without processes.

## An overlay of many ranges

By reading, each overlay copy examines the ranges of the earlier ones again, so with a fixed budget of 400 ms its total time grew with the square of
their number, while the file was unreadable. The budget now doubles with each unfinished copy, up to 51 s. `TestUnfinishedOverlayGetsLongerBudget`
checks that rule. The time of such an overlay was not measured.
