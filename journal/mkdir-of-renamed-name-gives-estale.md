# `mkdir` of a name that was just renamed can give `ESTALE` (open)

**Found by** the independent test of the [fix for renames](rename-succeeds-on-two-hosts.md), which causes it.

**Cause.** A mount that cannot read its caller's system call must assume a rename, and refuses the LOOKUP with `ESTALE`. The kernel
does not repeat `mkdirat`, so the program gets that in place of `EEXIST`. It takes a mount in its own PID namespace or without the
right to trace the caller.

**Attempt.** The old name now counts only if the kernel could have used it since the caller's previous request, which is within 100 ms
of its last use on this host. The script stays inside that time, and still failed 2 runs of 2.

**Untried.** Such a mount could let the kernel cache nothing. The missing permission check then identifies every rename's target.

The fix for renames stays, because a job that runs twice is worse than this error.

**Test.** `history/mkdir-of-renamed-name-gives-estale` is an expected failure.
