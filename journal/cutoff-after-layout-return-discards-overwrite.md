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

## A restart or the end of the lease

The MDS forgot in a restart that the writer still had its writes, and took the end of its lease for a release of the reservation. Neither started the record.
That statement is now stored with the file, in the batch of the layout's return, and only the writer itself withdraws it.

`history/restart-between-grants-discards-overwrite` failed 1 of 1 runs before. `TestWriterResumesOnlyDisjointOverwriteAfterRestartOrLeaseExpiry` replaces the test that required the error.
A file's record has 4 more bytes while a grant is reserved.

**What remains.** A writer with an incomplete append gets no record. The removal of that append would leave the file shorter than the record's size, so an extension by another writer could go unnoticed. Expected failure: `TestUnsavedOverwriteFailsBesideIncompleteAppend`.
