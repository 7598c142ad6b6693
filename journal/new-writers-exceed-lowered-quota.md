# The successors of a dead writer exceeded a lowered quota

- **Found by** the independent test of the servers.
- **Symptom:** four files grew to 60 MiB under a limit of 46 MiB.
- **Cause:** the [earlier fix](new-writer-exceeds-lowered-quota.md) gave each file's next writer the whole headroom, and recorded that nowhere.
  It also ended with the revoked writer's lease, after which a successor that still held the file got the whole old reservation.
- **Fix:** `ReserveQuota` is told what this writer was granted. If the reservation is larger and the quota is overcommitted, the writer gets only a part of it.
  Those parts have their own total, which is checked against the limit and recalled like that of the reservations.
- **Rejected:** counting the other files' whole reservations. Each successor would wait for the dead host's lease.
- **Cost:** successors ask more often, and wait for each other's recalls near the limit. This was not timed.
- **[Fixed later](paused-successor-exceeds-lowered-quota.md):** a successor that was revoked in turn counted as the owner of the whole reservation.
- **Tests:** `access/new-writers-exceed-lowered-quota` failed 2 of 2 runs before, and passed 3 of 3. `TestSuccessorStaysWithinLoweredQuotaAfterEviction` failed 2 of 2, and passed 4 of 4.
  `TestSuccessorsShareLoweredLimit` has the rules.
