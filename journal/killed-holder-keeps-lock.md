# A killed process kept its `fcntl` lock

**Found by** the independent test of users' work: a worker with an inherited descriptor was killed during an MDS restart, and its lock stayed.

**Cause.** The FLUSH of a killed process has a canceled context, so the unlock ended in its wait for the save, and nothing repeated it.

**Fix.** The unlock continues after the exit. The kernel derives an owner ID from an address that it reuses, so a new lock of that ID waits for the unlock.

**Test.** `user/killed-holder-keeps-lock` failed 1 of 1 runs without the fix, and passed 3 of 3 with it.

**Cost.** A new lock with a reused owner ID waits for that unlock.
