# The queue was empty before its last repair was in the log

Found by a run of CI, in which `TestPopulatedFilesAreServedAndRepaired` failed once. With 12 copies on 8 cores it failed 7 of 300 runs: the cluster was verified after a drain, but the
drained server was not empty. In the five runs that were examined, one or two more repairs were complete 3 s later.

The counts of the queue changed while a file's batch was built, before its submission. `status` could read the counts in between, and its wait for the log then did not cover that batch.
So `wait` could return just before the last mirror had left the server.

The counts now change after the submission. `TestWorkIsPendingUntilItsResultIsSubmitted` reads them in between, and fails without the fix. The first guess was the test's rates, which
could be zero in a phase of 100 ms; no failure had that cause. The fix costs 32 bytes for each file in memory.
