# A removed file caused ENOSPC during grace

**Found by.** A lead of the independent test of quotas, which a script confirmed.

**Symptom.** While one dead client was in grace, a job that replaced a large file got `ENOSPC` in an empty cluster.

**Cause.** The removed file was kept for a possible reclaim, and a writer waited only for the space of the trash.

**Fix.** It also waits for the space of such files, until grace has ended. They cannot be deleted earlier, because opens are
not durable.

**Tests.** `access/removed-files-fill-cluster-in-grace` failed in 2 of 2 runs before the fix, and passed 4 of 4 with it.

**Cost.** The writer can wait until grace ends.
