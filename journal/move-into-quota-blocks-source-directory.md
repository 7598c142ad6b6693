# A move into a quota waits for a dead writer, and blocks other calls

- **Found by** the independent test of [the longer reservations](cutoff-loses-quota-reservation.md), which caused it.
- **Symptom:** a rename needed bytes that a dead writer had reserved. Until that lease ended, the renaming host could neither list the source directory nor rename between other directories.
- **Cause:** the kernel holds both directories' locks and the mount's rename mutex until the rename has a reply.

**Not fixed.** The MDS cannot tell a dead writer from a cut-off one that has accepted writes for its whole reservation. Beside the latter, each early reply breaks a promise:

| Reply | Result |
|---|---|
| Success, and revoke the writer | Its accepted writes are lost. That was the old bug, which is worse than the wait. |
| Success, and keep the reservation | The quota is exceeded. |
| `EDQUOT` or `EXDEV` | A move that fits fails, if the writer is dead or idle. |

**Attempt.** A build answered `EXDEV` wherever the move would wait, so that `mv` would copy without those locks. The script's `rename` of a file that fits then failed. The wait also covers live writers,
so every program that publishes a result by `rename` would get that error near the limit, against "its usage moves atomically". It was not kept.

It takes a move that leaves less of the quota than the dead writer has reserved. `mirrorfs evict` ends the wait.

**Expected failure:** `access/move-into-quota-blocks-source-directory`.
