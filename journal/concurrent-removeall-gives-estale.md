# Concurrent removals of one tree gave ESTALE

**Found by** the independent test of the clients, as a lead.

**Cause.** `RemoveAll` lists and empties each directory by its handle, and accepted only `ENOENT` as evidence that another client had removed it.

**Fix.** It accepts `ESTALE` too.

**Test.** `TestConcurrentRemovalsOfOneTreeAllSucceed` failed 1 run of 1 before the fix, and passed 3 of 3 with it.
