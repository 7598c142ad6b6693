# Directory locks and overlapping readers (open)

The review of the manual's limits listed both. Each script failed in its first run and passed its control.

**A lock on a directory excludes one host only.** `fuse_dir_operations` has neither `flock` nor `lock`, so the kernel handles it locally and sends no request. The mount
can neither forward nor refuse it. Expected failure: `client/directory-lock-excludes-one-host`.

**Overlapping readers starve a waiting write lock**, as on a local disk. If new readers yielded to the writer, a holder that waits
for another reader would deadlock, although the same program works locally; see [the queue](lock-queue.md). A bounded wait would
delay every reader behind a waiter that has given up. Nothing was changed. Expected failure: `client/readers-starve-write-lock`.
