# A Linux writer discarded overwrites after a missed grace period

- **Found by** the author of [an earlier fix](short-cutoff-discards-writes.md), as its limit.
- **Symptom:** a Go or FUSE client was cut off through an MDS restart and its grace period. A Linux host wrote other bytes of its file, and its unsaved overwrites failed with `EIO`.
- **Cause:** opens are not stored, so that client left no expired open. Linux got a write layout, whose byte ranges the MDS cannot learn.
- **Fix:** the MDS keeps the epoch of each write-back grant whose holder it has lost in grace. For an hour, Linux hosts write that file through the MDS, unless it is truncated.
  That only selects the existing path for contended files. An expired open would be durable, but its creation would race with the deletion of orphans at the end of grace.
- **Cost:** those writes are slower for the whole hour, even if the client returns or its host has rebooted. Each such grant takes one map entry for the rest of the term.
- **Test:** `TestOverwriteSurvivesGraceExpiryAndLinuxWriter`, with a scripted Linux client, failed before and passed 3 of 3 runs. No real kernel was run for this case.

The list is not stored, so a further MDS restart ends it. `TestUnsavedOverwriteFailsAfterGraceExpiryAndLinuxWriteLayout` now has that restart, and remains an expected failure.
