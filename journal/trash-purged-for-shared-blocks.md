# The trash was purged for blocks that other files hold

**Found by.** The independent tests of the workflows and of the operator's tools.

**Symptom.** At 91% usage, all 20 files left the trash and nothing was freed. A writer also caused a purge of the whole trash, and still got `ENOSPC`.

**Cause.** The collector counted the size of each file as freeable, also if a snapshot, a clone or another name had its blocks.

**Fix.** The namespace tells names and snapshots. Only a data server knows clones, so the new call `EstimateRelease` returns what an ordered list of deletions frees.
The list matters: two clones that are both in the trash free nothing singly, and would otherwise stay while writers get `ENOSPC`. Members of a family on different
pages of the scan are measured together at its end. Skipped entries are examined again later, because a snapshot can expire.

**Cost.** One new control procedure. It is called only while a server is below the threshold or a writer waits. A server that does not answer loses no trash, and the writer waits.
A server of 4edff959 is taken to share nothing. Not measured on a large trash.

**Tests.** `operator/trash-is-emptied-in-vain-beside-snapshot`, `operator/trash-is-emptied-in-vain-beside-clone` and `operator/trash-is-purged-for-space-that-snapshot-holds`
fail on 4edff959. `TestReleaseEstimateCountsOnlyBlocksWithoutAnotherHolder` covers the store.
