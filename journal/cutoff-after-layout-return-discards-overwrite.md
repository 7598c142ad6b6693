# A cutoff between two grants discarded an overwrite

**Found by.** The independent test of the last corrections.

**Symptom.** A DS failure made a FUSE mount return its layout with an unsaved overwrite. The mount was paused, and another host wrote
other bytes of the file. `fsync` then gave `EIO`, as in 573aadc. No saved data was lost.

**Cause.** Only a revocation started the [record of changed ranges](short-cutoff-discards-writes.md). The timeout of a reservation started none.

**Fix.** That timeout starts the record if the writer has said that it still has its writes, and has not released the reservation. The reservation
has excluded every other writer until then, so the record covers all their writes. The client accepts no write without a grant, so the range in its request is complete.

**Cost.** Linux hosts write such a file through the MDS while the writer is absent, as after a revocation.

**Tests.** `client/cutoff-after-layout-return-discards-overwrite` failed 1 of 1 runs before, and passed 3 of 3 after. With both writes at one offset, `fsync`
gave `EIO` and the other host's byte remained, in 3 of 3 runs. `TestWriterResumesOnlyDisjointOverwriteAfterReservationTimeout` covers both cases.

**What remains.** The other ends of a reservation start no record, so any other write is a conflict. Time ran out before an attempt at these:

- The MDS restarts before the timeout, and forgets that the writer has unsaved writes. Expected failure: `TestUnsavedOverwriteFailsAfterRestartBeforeReservationTimeout`.
- By the source, without a test: the writer's lease ends before the timeout, or its append is still pending then.
