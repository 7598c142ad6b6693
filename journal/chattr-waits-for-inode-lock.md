# The ioctls of `chattr` waited for their own inode lock

**Found by** the independent test of the FUSE fixes. The hang was found by reading the code for that fix.

**Symptom.** Beside a cached appender, `FS_IOC_SETFLAGS` took 2 s after another host's append. Beside any appender, it hung until it was killed after another host's truncate.

**Cause.** For this ioctl and `FS_IOC_FSSETXATTR`, the kernel sends an OPEN under the inode's lock. That OPEN waited for a child of the mount, which needs the lock.

**Fix.** Before such a wait, an OPEN reads its caller's system call. For these ioctls it raises the size at once, and leaves a lowering to the next reader.

**Tests.** `client/chattr-after-truncate-hangs` and `client/setxattr-beside-cached-appender-stalls` both failed before.
The independent test of this fix found the same hang in `file_setattr`, which is now recognized too (`client/file-setattr-after-truncate-hangs`).

**Open for untraced callers**, whose OPEN looks like any other. `client/seek-beside-cached-appender-stalls` and `client/untraced-chattr-after-truncate-hangs` are the expected failures.
The `chattr` program opens the file first, so it hangs only if the truncate falls between its two calls.

**Later.** These scripts pass since [a redesign](pushed-file-versions.md).
