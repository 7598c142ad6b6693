# rebalance moved no sparse file

**Found by.** The independent test of the operator's procedures.

**Symptom.** It moved nothing to a new server.

**Cause.** It compared a file's length with loads that count no holes, so every move seemed too large.

**Fix.** It uses the space that the file takes.

**Tests.** `operator/rebalance-skips-sparse-files` failed in 1 of 1 runs before the fix, and passed 1 of 1 with it.
