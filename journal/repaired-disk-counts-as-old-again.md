# A repaired disk counts as old at its next restart (open)

**Found by.** The simulation, with seeds 90057856 and 90172093.

**Symptom.** Files that Linux was writing block.

**Cause.** The sequence witnesses keep their number from before the rollback, and the repaired store has not reached it.

**Fix.** An attempt assigned no witness that is ahead of the store. A test on real processes failed 2 of 2 runs without it, and passed 45 of
45 with it. It is not merged: time ran out before the Linux tests and an independent test.

**Cost.** With that attempt, Linux flushes need the MDS until the store passes its former number.

**Tests.** `TestKnownFailingSchedulesKeepInvariants` is an expected failure.

Its third seed, 90019787, reads old data because the model gives witnesses to a run whose predecessor is unchecked. The real MDS assigns
none then, and records each flush itself. That case passed 5 of 5 runs on real processes. This analysis has had no independent test.
