# Directory locks (open)

The review of the manual's limits listed it. Its script failed in its first run and passed its control.

**A lock on a directory excludes one host only.** `fuse_dir_operations` has neither `flock` nor `lock`, so the kernel handles it locally and sends no request. The mount
can neither forward nor refuse it. Expected failure: `client/directory-lock-excludes-one-host`.
