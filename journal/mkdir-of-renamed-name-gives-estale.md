# `mkdir` of a name that was just renamed gave `ESTALE`

**Found by** the independent test of the [fix for renames](rename-succeeds-on-two-hosts.md), which causes it.

**Cause.** A mount that cannot read its caller's system call must assume a rename, and refuses the LOOKUP with `ESTALE`. The kernel
does not repeat `mkdirat`, so the program gets that in place of `EEXIST`. It takes a mount in its own PID namespace or without the
right to trace the caller.

**Attempt.** The old name now counts only if the kernel could have used it since the caller's previous request, which is within 100 ms
of its last use on this host. The script stays inside that time, and still failed 2 runs of 2.

**Fix.** The kernel [caches nothing](kernel-timeouts-outlast-lease.md), so the missing permission check identifies a rename's target without tracing.
A caller outside the PID namespace gets a placeholder node, for which `mkdir` gives `EEXIST`.

**Test.** `history/mkdir-of-renamed-name-gives-estale` gave the error in 10 of 10 calls before the fix, and passes with it.
