# Concurrent mount helpers stacked their mounts

**Found by** the independent test of users' work. Three helpers for one fstab entry made three mounts. With `client-name`, another host was then granted a held lock.

**Cause.** The helper's check for an existing mount and its own mount were not one step.

**Fix.** It holds a lock on a file in `/run` for each mount point, which its children do not inherit.

**Test.** `user/concurrent-helpers-stack-mounts` failed in the one run before the fix, and passes with it.
