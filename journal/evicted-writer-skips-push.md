# An evicted writer's `fsync` returned before its push

**Found by** the [record of three mounts](page-cache-record.md), at seed 107: 130 old reads on a healthy host, just after the writer's eviction.

**Cause.** The push was pending, so the MDS reminded the writer to wait for it. That callback failed, and the MDS took the writer for an old client that knows no reminders.

**Fix.** Only a refusal by the client counts as that. Otherwise the reply waits until the reminder has arrived or the push is applied.

**Test.** `TestSaveOfEvictedWriterWaitsForPendingPush` failed 3 of 3 runs before.

**Cost.** A writer without callbacks keeps its layout during that wait, and can be revoked.

## A restart forgot an evicted mount

**Found by** the same record, at seed 203: one old read on a mount, 1.6 s after its eviction and 0.2 s after a restart of the MDS.

**Cause.** The wait for an evicted mount's push lease was only in memory, and its client record was gone.

**Fix.** The MDS stores the rest of that lease, and the next leader delays all saves for that long. The record follows the removal of the client's, so a crash between the two still loses it.

**A wrong guess.** It was first stored at the release of the client's state. That waits for the client's running requests, so seeds 308 and 404 still had old reads.

**Tests.** `client/restart-forgets-evicted-mount` and `TestRestartKeepsPushLeaseOfEvictedMountWithRunningRequest`.

**Cost.** A restart within 5 s after the revocation of a running mount delays saves for up to 5 s, and so does each further restart within that time. The metadata has a new kind of record, within the unreleased store version.

The independent test of that fix found the reverse order: an eviction in grace ended the wait for the mount's inherited lease. All saves now wait for the rest of it (`client/eviction-in-grace-forgets-push-lease`).
