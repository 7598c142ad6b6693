# A short cutoff cost a writer its reserved quota

- **Found by** the author of [an earlier fix](move-into-quota-discards-writes.md), as its limit.
- **Symptom:** a client was cut off for over 5 s while another filled the quota. A write that it had accepted then failed with `EDQUOT` at `close`.
- **Cause:** a request for reserved bytes revoked their holder after `recall-timeout`, although that holder still had its lease and trusted its layout.
- **Fix:** such a request only recalls the layout. The reservation lasts until the return or the end of the lease, as a lock does.
- **Cost:** a request that needs a dead writer's reserved bytes waits for its lease, 90 s, instead of 5 s. `mirrorfs evict` ends that wait.
- **Tests:** `TestCutOffWriterKeepsAcceptedWritesInQuota` failed without the change, and passed 3 of 3 runs with it. `TestIdleAndDeadWritersHoldNoQuota`
  now waits for a lease, so its cluster has one of 10 s.

## What remains

The reservation still ends with the lease. A dead client's bytes must become
usable in the end, and the MDS cannot tell it from one that returns later. For that client, one promise must give way:

| Option | Why not |
|---|---|
| Save its writes beyond the limit | Go and FUSE writers are promised to stay within it, and the checker tests that under cutoffs. An error from `close` loses no saved data. |
| Accept a write only once it is saved | That is `O_SYNC` for every file in a quota. |

Expected failure: `TestUnsavedWriteLosesItsQuotaAfterLeaseExpiry`.

That argument does not cover [a revocation within the lease](revocation-loses-quota-reservation.md).
