# `..` is the old parent after another host moves the working directory (open)

**Found by** the independent test of users' tools.

**Cause.** The kernel resolves `..` from its own dentry, without a request. The mount moves that dentry only after a LOOKUP of either name.

**No fix was tried.** The permission check before `..` sends a GETATTR, at which the mount could compare the directory's parent and move the dentry.

**Test.** `user/parent-path-stale-after-move` is an expected failure.
