# Lock waiters lost their order when the holder died

**Found by** the third independent check of recorded requests.

**Cause.** A request left the queue before the check that a dead writer is fenced, which then told it to wait.

**Fix.** It keeps its position through that wait, and no waiter expires meanwhile.

**Test.** `history/dead-holder-reorders-lock-waiters` failed 1 run of 1 before the fix, and passed 9 of 9 with it. Its first
version still failed 2 runs of 3, each for one first waiter. The script's own `SIGCHLD` had probably interrupted that wait, so it now reaps the holder first.
