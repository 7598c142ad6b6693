# Another writer's error report discarded a cut-off client's overwrite

**Found by** the independent test of the core.

**Symptom.** A mount with an unsaved overwrite was paused. Another host overwrote other bytes through the crash of a data server.
The first mount's `fsync` then gave `EIO`.

**Cause.** `ReturnUnfinished` keeps the `AbsentWriter`, because the next grant's commits cover the unfinished writes. The error report
precedes that return, and its reservation of the next grant had already cleared the record.

**Fix.** The report keeps the record in the same way. The record still ends if the reporter returns its layout without writes to repeat,
is revoked with uncommitted writes, or does not use its reservation. The other callers of `reserveNextGrant` revoke the holder, and
are unchanged. There is no cost, and no attempt failed.

**Tests.** `mds/error-report-discards-absent-writer` failed 1 run of 1 before the fix, and passed 19 of 19 with it.
`TestAbsentWriterResumesOnlyDisjointOverwriteAfterErrorReport` also covers the cases in which the overwrite must not be repeated.
