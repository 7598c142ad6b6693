# A truncating host missed a save

**Found by** the [record of three mounts](page-cache-record.md), once, at seed 403: old bytes for 7 ms after another host's save.

**Cause.** A host's truncate holds the inode's lock, which its pushes need, and waits until each other host has applied its announcement. To avoid a cycle, the MDS waived
that host's confirmation whenever the writer had not applied the announcement yet. But a child needs milliseconds for that anyway. The `close`, unlock or write-through
that met this window returned early, and the next `fsync` no longer waited either.

**Fix.** Only a direct write with `O_SYNC` keeps the lock from the announcement while it waits for a push. The MDS asks the writer for that by a new kind of push, and waives nothing otherwise.
Nor does it if the writer's callbacks fail, because the truncate then waits only for its lease. A flag in AWAIT_PUSHES was not built, because an older MDS would refuse it. An older mount keeps the waiver.

**Test.** `client/save-beside-announced-truncate-is-missed` stops the writer's children, and failed 3 of 3 runs before.

**What remains** is that write (`client/sync-write-beside-truncate-is-missed`, an expected failure). `fuse_direct_write_iter` holds the lock of an append until the WRITE's reply, and no FSYNC follows it.
If that WRITE lent its lock like an FSYNC, `fuse_write_update_attr` would then raise the size beyond the truncated end, without a gate.

**Cost.** Such a save waits for the truncate, and needs one more callback. Six processes on three mounts mixed ten or eleven kinds of calls on one file for 15 s, on a busy machine.
Each made 91 to 167 calls before and 85 to 163 after, in four runs of each version, and no call took 1.5 s.
