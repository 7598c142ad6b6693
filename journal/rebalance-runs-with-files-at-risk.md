# A rebalance ran while files were at risk

**Found by.** The independent test of the operator's tools.

**Symptom.** It moved 30 mirrors while an offline server left 60 files at risk.

**Cause.** `isBacklogLong` reads the repair queue, which the files of an offline server enter only when it is dead.

**Fix.** A rebalance also waits for the files at risk that `CountOfflineFiles` finds outside that queue.

**Cost.** It waits until the server returns or is dead, and meanwhile repeats that count as `status --watch` does.

**Tests.** `operator/rebalance-runs-with-files-at-risk` fails without the fix and passes with it.
