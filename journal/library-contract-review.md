# Review of library and system call contracts

A reader who wrote none of the code compared the changes from `035220a` to `a6b9b40` with the contracts that they rely on.
[The specification review](specification-review.md) covers the code before them.

## Scope

| Code | Compared with |
|---|---|
| `mds/metastore`: Ready handling, the commit gate, campaigns, certificates | raft 3.7.0: `AsyncStorageWrites`, the leader's handling of `MsgAppResp`, `tracker.Progress`, `switchToConfig`, `readOnly` |
| `ds/objectstore`, `platform/pebbledb` | Pebble 2.1.7: `AsyncFlush`, `checkConsistency`, `DataCorruption`; fallocate(2), fsync(2), rename(2) |
| `ds`: witness and sequence files, the restart, inline writes, flush tracking; `platform/durabledir` | Pebble's `vfs`: `Create`, `OpenReadWrite`, `SyncData`; fdatasync(2) |
| `fuse/fusedevice`, `fuse/fusefs` | go-fuse 2.12.1: `ProtocolServer`, `parseRequest`, and the handlers of INIT, INTERRUPT, READ, READDIR and GETXATTR |
| `platform/eventloop`, the FUSE reader | epoll(7) |

The libraries' sources were read. The manual pages and the kernel's side of FUSE were applied from memory.
Not read: `fuse/kernelcache`, `fuse/mountpoint`, `platform/memorybudget`, most of `platform/supervisor`, and the rest of
`ds`, including its NFS and control services, `fencing` and `mirrorcopy`.

## Fault

**A store did not open on a full XFS, although it had its reserve file.** `Open` tested for free space with a fallocate over
the start of that file, and removed it afterwards. ext4 and tmpfs need no space for a range that is already allocated, but XFS
returns ENOSPC. The failed `Open` did remove the file, so the next one could succeed. But a data server restarts itself
only once, so its process would exit.

`Open` now removes the file first. `TestStoreStartsAndFreesSpaceOnFullDisk/xfs` failed without that. With it, it passed 24 of 24
runs, 12 of them with the race detector and four processes on two cores. It is skipped without root, `mkfs.xfs` or a loop device.

The other calls of fallocate are not affected: a segment allocates only beyond its size, and `growReserve` tolerates ENOSPC.
The tests of hole punching passed once with their directories on XFS.

## Rules that hold, by reading

- Raft learns no index above the gate's limit, so the local removal of a restarted peer cannot commit beyond it either.
  A lowered acknowledgment only makes raft send some entries again.
- A hole is punched after the log, the backup, the index and the superblock of a later checkpoint are durable.
- Defragmentation writes ordinary records, and compares each pointer again under the object's lock.
- The expiry of a tombstone is a record, so a replay repeats it for a backup that is ahead of its index.
- A partly removed database fails Pebble's checks at its next open, and is replaced.
- The rollback marker is durable before the rebuilt index gets its name.
- A witness syncs a record and its name in each process before it acknowledges a write.

## Weaknesses that remain

These come from reading. None was reproduced.

- The removal of the rollback marker is certain to be durable only after the next checkpoint. After a power loss in between,
  the store can be treated as an old disk a second time.
- `verifyChecksums` iterates over the backup, which reads no bloom filter block. If the index and such a block of the backup are
  both damaged, the rebuild removes the index, and then salvages from the backup alone.
- A witness or sequence file with a wrong checksum is never replaced. That witness refuses calls for the record until the file is removed.
- `growReserve` tolerates ENOSPC but not EDQUOT, so a disk quota that statfs(2) does not show can stop the store before its data reaches that quota.
