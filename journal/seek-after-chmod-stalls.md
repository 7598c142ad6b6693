# `SEEK_END` stalled after another process's `utime`

**Found by** the independent test of the [fix for a lowered size](chmod-lowers-kernel-size.md), which caused it.

**Cause.** Before it raises the kernel's size, the mount waits until the caller of the latest SETATTR has consumed its reply. If that
thread already waited for the inode's lock in its next call, it looked busy, and the `lseek` that held the lock waited for 5 to 10 s.

**Fix.** The GETATTR of an `lseek` proves that the reply is consumed, because both calls hold that lock. It costs a read of `/proc`
while such a reply is outstanding. Without tracing, two more proofs apply. A direct descriptor sends a GETATTR only for `lseek`.
And a caller whose reply changes no size does not sleep before it has applied it.

**Still open: a cached descriptor, outside the mount's PID namespace.** The mount's child was built to confirm the reply through the inode's lock, but the `lseek`
holds that lock, and its request equals a read's. `client/cached-seek-after-chmod-stalls-in-pid-namespace` still stalled for 5 s, and is the expected failure.

**Test.** `client/seek-after-chmod-stalls` failed in its finder's runs, and passed 2 of 2 with the fix.
`client/seek-after-chmod-stalls-on-restricted-mounts` stalled in 4 of 40 calls before the further proofs.
