# A walk of a tree grew the mount without a bound

**Found by.** The independent test of everyday use.

**Symptom.** After `du` of 400,000 files, the mount had 1.2 GiB.

**Cause.** It keeps a node for each inode until FORGET, which the kernel sends only when it lacks memory itself.

**Fix.** Beyond 16,384 nodes, the mount asks the kernel to prune random ones without cached pages, and beyond 262,144 any that are not open. Those are looked up again, which was not timed.

**Before Linux 6.18**, which added `FUSE_NOTIFY_PRUNE`, a child reconfigures the file system after every 16,384 such nodes. That changes no option, but frees every unused inode, and so
the pages of every closed file. It needs root. Invalidating entries was not built, because it unmounts whatever is bound onto them.

That has no test in CI, because a guest needs 17 minutes for enough lookups. With limits of 1,024 in a patched build, Linux 6.12 had at most 1,710 inodes during a walk of 4,500 files.

**Test.** `client/tree-walk-grows-mount-memory`.
