# A new writer exceeded a lowered quota

- **Found by** the independent test of [revoked reservations](revocation-loses-quota-reservation.md), of which it was a regression.
- **Symptom:** a writer died, and the limit was lowered below the usage. The file's next writer still added 6 MB.
- **Cause:** a reservation belongs to the file, so the next writer inherited the revoked size limit.
- **Fix:** another client's size limit ends where the quota does. The Go and Linux paths share that rule.
- **Rejected:** releasing such a reservation would fail the accepted writes of a writer that was only cut off.
- **Cost:** two inode lookups for each reservation of a file with a revoked writer.
- **Test:** `access/new-writer-exceeds-lowered-quota` failed its one run before, and passed 2 of 2 with the fix. It uses FUSE; no test has a Linux host as the new writer.
