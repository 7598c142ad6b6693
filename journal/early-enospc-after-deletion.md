# A write after a deletion got ENOSPC

**Found by** the review of known limits, and reproduced with a job that fills the cluster, removes its file and at once writes a quarter as much.

**Cause.** `rm` returns before the data servers have deleted the objects, cleaned their segments and reported that. Meanwhile they count as full.

**Fix.** The MDS sums the bytes that deletions and truncates have removed from each full server in the last 6 s. A writer waits while they cover its deficit,
which is at least the 1% that starts the server's cleaner. Deletions on other servers do not count: their temporary files would postpone a true `ENOSPC` without end.

**Cost.** A true `ENOSPC` can come up to 6 s later.

**Test.** `mds/write-after-deletion-gets-enospc` failed 1 of 1 runs at 573aadc, and passes 3 of 3.

## A fault after the deletion

A review of that cost found that an MDS restart forgets the sums, and that a pause of a data server outlasts them. The write got `ENOSPC` in 3 of 3 runs
with a restart, and in 2 of 3 with a pause of 8 s. A server now also counts as freeing space for 6 s after it has become reachable, which delays a true
`ENOSPC` by as much. `mds/delayed-deletion-gives-enospc` has both faults, and passed 3 of 3 runs.

## A slow disk

**Found by** the same review. With 300, 500 or 800 ms for each disk request, the write got `ENOSPC` after 6 s, in 3 of 3 runs.

**Cause.** A store reported the result of its last round of reclamation, "nothing to free", until the round that freed the deleted file had ended.

**Fix.** That result holds only for the live bytes that the round saw. Once 1% of them, and at least one frame, have died, the store is no longer
reported as full, and its writes wait for the next round. The 6 s now have to cover only the deletion and the removal of that 1% from the index.

**Cost.** If the next round frees nothing, a true `ENOSPC` comes one round later.

**Tests.** `ds/slow-reclamation-gives-enospc` passes 3 of 3 runs. `TestDeletionEndsExhaustionBeforeRoundFinishes` has the rule.
