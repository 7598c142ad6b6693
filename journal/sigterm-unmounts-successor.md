# SIGTERM of a detached mount unmounted its successor

**Found by** the independent test of the clients: after `umount --lazy` and a new mount at the same path, a signal to the old process removed the new mount.

**Cause.** The process unmounted by path.

**Fix.** It unmounts only if the path still has its device number. Linux has no unmount by mount ID, so a replacement between the two calls is not detected.

**Test.** `client/sigterm-unmounts-successor` failed 1 of 1 runs without the fix, and passed 3 of 3 with it.
