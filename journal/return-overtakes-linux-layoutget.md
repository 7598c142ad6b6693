# A close beside a reader made unrelated jobs skip their flushes

- **Found by** the independent test of [writers with a read layout](linux-read-layout-marks-writer.md). It needs no fault, and a mount without `sync`.
- **Cause:** a trace showed a writer's LAYOUTRETURN, and then `NFS4ERR_BAD_STATEID` for a LAYOUTGET. Without a valid layout, Linux applies that status to its open
  and runs the state manager, during which every exiting process skips its flush.
- **Fix:** for 3 s after its return, a layout's stateid gets `NFS4ERR_OLD_STATEID`, which Linux just repeats.
- **Cost:** a timer for each layout that a Linux host returns.
- **Tests:** `TestLinuxLayoutGetThatAReturnHasOvertakenIsRepeated`, and `linux/close-beside-reader-skips-exit-flush`. The race is rare: that test saw 1 empty file of 260, and the script found none in two further runs
  before the fix and two after it. The traced run before the fix had one recovery. The one after it had one such LAYOUTGET and no recovery.
