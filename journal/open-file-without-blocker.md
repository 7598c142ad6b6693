# An open file with too few mirrors had no blocker

**Found by** the independent test of the operator's tools, by reading. A new file with a mirror count of 3 in two failure domains was a pending repair
without a reason in `status`, so `rebalance` waited until it was closed.

**Cause.** Its first grant marks the repair as stalled, and only a round of the repair reported a blocker.

**Fix.** The plan of such an open file reports "no data server can take another mirror". There is no cost.

**Test.** `TestOpenFileWithTooFewMirrorsReportsBlocker`. It was not reproduced on real processes.
