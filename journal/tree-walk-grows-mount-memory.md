# A walk of a tree grew the mount without a bound

**Found by.** The independent test of everyday use.

**Symptom.** After `du` of 400,000 files, the mount had 1.2 GiB.

**Cause.** It keeps a node for each inode until FORGET, which the kernel sends only when it lacks memory itself.

**Fix.** Beyond 16,384 nodes, the mount asks the kernel to prune random ones without cached pages, and beyond 262,144 any that are not open. Those are looked up again, which was not timed.

**Still open before Linux 6.18**, which added `FUSE_NOTIFY_PRUNE`. By reading only: invalidating an entry frees it too, but unmounts whatever is bound onto it, and a
remount drops the pages of every closed file.

**Test.** `client/tree-walk-grows-mount-memory`.
