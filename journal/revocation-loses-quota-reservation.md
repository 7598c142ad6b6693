# A revocation cost a cut-off writer its reserved quota

- **Found by** the author of [an earlier fix](cutoff-loses-quota-reservation.md), as its limit.
- **Symptom:** another writer or a repair took a cut-off client's file, and others filled the quota. The client returned within its lease, and its accepted write failed with `EDQUOT`.
- **Cause:** the reservation ended with the file's intent, although the client still trusted the size limit of its layout.
- **Fix:** the file keeps that reservation until 5 s after the revoked layout is gone. The client's next grant, the end of its lease, a truncate or a deletion ends it at once.
  This only postpones a release, and never raises a reservation, so it admits no byte beyond the limit, unless that is [lowered](new-writer-exceeds-lowered-quota.md) meanwhile.
- **Cost:** a request that needs those bytes waits until the writer returns, its lease ends or `evict` runs, as it did before the revocation.
- **Tests:** both cases of `TestRevokedWriterKeepsAcceptedWritesInQuota` failed before. It passed 3 of 3 runs, as did `TestRevokedReservationEndsBeforeLease`.
  `test/checker` and the quota tests of `test/observe` passed one run. The simulation does not run this code.

The write can still fail if the next grant takes over 5 s, or other writers extend the same file into the reserved bytes. A writer that was cut off just after returning its layout is not covered.

## Through a restart

The reservation was only in memory, so an MDS restart ended it. The latest one of each file is now stored, and is removed when it ends. A new term restores it for as long as its client is in grace,
and for 5 s after a reclaim that states unsaved writes.

Storing it with the revocation itself was rejected: not every revoked writer keeps a reservation, and one that the next term restored although others had used its bytes would exceed the limit.
A restart in the moment between the two records therefore still ends it, as does the revocation of a second writer of that file before the restart.

The case "other writer, then restarts" of `TestRevokedWriterKeepsAcceptedWritesInQuota` replaces the test that required the error, and failed before.

**Cost.** Each file's record has 4 more bytes. After a restart, a request that needs those bytes waits for that client's reclaim, or the end of its grace.
