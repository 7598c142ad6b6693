# A read after `chmod` waits 5 s on a mount in its own PID namespace (open)

**Found by** the independent test of the [fix for a lowered size](chmod-lowers-kernel-size.md), which causes it.

**Cause, by reading.** Before it raises the kernel's size, the mount waits until the caller of the latest SETATTR has consumed its reply.
A caller outside its PID namespace has the thread ID 0, whose state it cannot read, so only the limit of 5 s ends the wait.

**No fix was tried.** A request that takes the inode's lock would prove it without `/proc`. The earlier fix stays, because a wrong size is worse than a delay.

**Test.** `client/read-after-chmod-stalls-in-pid-namespace` is an expected failure.
