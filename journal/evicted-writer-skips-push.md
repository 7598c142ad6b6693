# An evicted writer's `fsync` returned before its push

**Found by** the [record of three mounts](page-cache-record.md), at seed 107: 130 old reads on a healthy host, just after the writer's eviction.

**Cause.** The push was pending, so the MDS reminded the writer to wait for it. That callback failed, and the MDS took the writer for an old client that knows no reminders.

**Fix.** Only a refusal by the client counts as that. Otherwise the reply waits until the reminder has arrived or the push is applied.

**Test.** `TestSaveOfEvictedWriterWaitsForPendingPush` failed 3 of 3 runs before.

**Cost.** A writer without callbacks keeps its layout during that wait, and can be revoked.
