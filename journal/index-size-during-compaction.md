# A compaction made a full store refuse writes early

**Found by** the review of test changes. `TestScatteredDeletionsFreeSpaceInFullStore` had failed in 3 of 58 runs, and 810631d lowered its bound from 3/4 to 1/2.

**Cause.** A checkpoint measured the index with the inputs and outputs of a running compaction, and the store kept that size until the next one.

**Fix.** The measurement omits those files, for which the two reserved segments leave room. The bound is 3/4 again.

**Tests.** The restored bound passed 88 of 88 runs on two threads both with and without the fix, so that test does not show the fault on this machine.
`TestIndexSizeOmitsInputsOfCompaction` holds a compaction's inputs with an iterator. It fails without the fix, and passes 10 of 10 runs with it.
