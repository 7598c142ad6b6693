# The benchmark reported legal repairs as order violations

**Found by.** The [runs with 6,000 clients](load-taken-for-failure.md) on a contended machine.

**Symptom.** Three runs, one of them of 573aadc, reported hundreds of order violations and exactly 3 accounting errors.

**Cause.** The benchmark partitions clients, moves mirrors, and only then restarts the MDS. If that outlasts the lease, the MDS may revoke
and repair before the restart. A pause of the benchmark reproduced the result: 82 violations of the same kinds and 3 accounting errors. The
three original runs did not record the length of their partitions.

**Fix.** Such a run fails with its cause. Every run prints the length of the partition, which was 7.9 to 8.4 s in six passing runs with a
lease of 15 s.

**Cost.** Such a run no longer checks the content.

**Tests.** `operator/late-restart-gives-false-violations` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
