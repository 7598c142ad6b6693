# A revoked successor exceeded a lowered quota

- **Found by** the test of the [fix for a dead writer's successors](new-writers-exceed-lowered-quota.md). The bug is older than that fix.
- **Symptom:** a writer died, and the limit was lowered to 11 MiB. The file's next writer was paused and revoked, and then grew it to 16 MiB.
- **Cause:** `retainReservation` recorded the file's whole reservation as the revoked client's, although most of it was the dead writer's.
  The revocation also removed the successor's part from the successors' total, so those of other files could take the same bytes.
- **Fix:** the revocation records the size limit of the revoked grant, which covers every accepted write, and that part stays in the total.
- **Cost:** a successor that needs a revoked successor's bytes waits until that client returns, its lease ends or `evict` runs.
- **Tests:** `access/paused-successor-exceeds-lowered-quota` failed 2 of 2 runs before, and passed 6 of 6.
  `TestRevokedSuccessorKeepsItsPartOfLoweredQuota`, which has an unsaved write and a second file, failed 2 of 2, and passed 5 of 5.
