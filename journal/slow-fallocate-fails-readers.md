# A slow fallocate gave a mapping SIGBUS

**Found by** the independent test of the [fix for a deadlock with `fallocate`](truncates-on-two-hosts-block-reader.md), which caused it.
While a `fallocate` waited for the write grant of a paused host that had shortened the file, a mapping of the remaining bytes got SIGBUS.

**Cause.** The kernel ignores sizes during the call. A short READ waits for the holder of `node.writeLock` before it fails with `EINTR`, but FALLOCATE did not take that lock.

**Fix.** It takes the lock, as WRITE and a truncate do, and counts as a completed write.

**Cost.** Such a READ, and the file's write-backs, wait for the `fallocate`.

**Test.** `client/slow-fallocate-fails-readers` failed 1 of 1 runs before, and passed 3 of 3 after.
