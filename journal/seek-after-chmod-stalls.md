# `SEEK_END` stalled after another process's `utime`

**Found by** the independent test of the [fix for a lowered size](chmod-lowers-kernel-size.md), which caused it.

**Cause.** Before it raises the kernel's size, the mount waits until the caller of the latest SETATTR has consumed its reply. If that
thread already waited for the inode's lock in its next call, it looked busy, and the `lseek` that held the lock waited for 5 to 10 s.

**Fix.** The GETATTR of an `lseek` proves that the reply is consumed, because both calls hold that lock. It costs a read of `/proc`
while such a reply is outstanding. Without tracing, two more proofs apply. A direct descriptor sends a GETATTR only for `lseek`.
And a caller whose reply changes no size does not sleep before it has applied it.

**A cached descriptor, outside the mount's PID namespace.** A child first tried to confirm the reply through the inode's lock, but the `lseek` holds that lock.
The reply now has a random number in its atime, which a child reads back with `AT_STATX_DONT_SYNC`. The mount voids later replies that the kernel does not need, so that
it stays there. That costs a child for each raise after such a reply. If another host has also changed the mode, owner or links, the 5 s remain, by reading.
`client/cached-seek-after-chmod-stalls-in-pid-namespace` failed 1 of 1 runs before, and passed 2 of 2 after.

**Test.** `client/seek-after-chmod-stalls` failed in its finder's runs, and passed 2 of 2 with the fix.
`client/seek-after-chmod-stalls-on-restricted-mounts` stalled in 4 of 40 calls before the further proofs.
