# An extension waited for its own file's reservation

- **Found by** the independent test of [revoked reservations](revocation-loses-quota-reservation.md), of which it was a regression.
- **Symptom:** after a writer's death, a `truncate` that extended its file to the quota's limit waited for the end of its lease.
- **Cause:** `ReserveQuotaGrowth` counted the file's reservation and its growth separately, although they cover the same bytes.
- **Fix:** it counts them once, as `ReserveQuota` already did. That has no cost.
- **Test:** `access/extension-waits-for-own-reservation` failed its one run before, and passed 2 of 2 with the fix.
