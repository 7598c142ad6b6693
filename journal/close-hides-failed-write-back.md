# `close` succeeded after its mapped pages were discarded

**Found by** the independent test of the clients: on a full cluster, a `cat` of a job's mapped output got the job's `ENOSPC`, and the job's `close` succeeded.

**Cause.** The mount returned the error of a write-back to the kernel, which keeps one flag for each inode. The first `close` of any process clears it.

**Fix.** The mount records the error in every present open, and returns it from `close`, `fsync`, `msync` and unlock until that open ends. The kernel is told of
success, because it would fail another process's read with the error, and skip the FLUSH that releases the closing process's locks.

**Test.** `client/close-hides-full-cluster` failed 1 of 1 runs without the fix, and passed 3 of 3 with it.

**Cost.** Every present open of the file gets the error, even one that stored nothing.
