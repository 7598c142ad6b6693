# `SEEK_END` stalled after another process's `utime`

**Found by** the independent test of the [fix for a lowered size](chmod-lowers-kernel-size.md), which caused it.

**Cause.** Before it raises the kernel's size, the mount waits until the caller of the latest SETATTR has consumed its reply. If that
thread already waited for the inode's lock in its next call, it looked busy, and the `lseek` that held the lock waited for 5 to 10 s.

**Fix.** The GETATTR of an `lseek` proves that the reply is consumed, because both calls hold that lock. It costs a read of `/proc`
while such a reply is outstanding. A mount that may not trace its caller still stalls.

**Test.** `client/seek-after-chmod-stalls` failed in its finder's runs, and passed 2 of 2 with the fix.
