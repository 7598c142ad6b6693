# A header write under a lock lost another host's record (open)

**Found by** the independent test of the clients, without a fault. A Linux host takes the lock, writes a header and appends. The record that another host had saved
was overwritten or became zeros. An `fstat` after the lock avoids every case.

## Cause

A lock invalidates Linux's size, but does not fetch it. Neither does a write that starts within the cached size.

| The write | Linux then | Result |
|---|---|---|
| Ends beyond the cached size | Clears `NFS_INO_INVALID_SIZE` in `nfs_grow_file` | `SEEK_END` sends nothing, and the append overwrites. A trace showed two `nfs_size_grow` events with no GETATTR or LAYOUTCOMMIT between them, on a mount with `sync`. |
| Covers the cached part of the last page | Fills the rest with zeros, and keeps that page when it learns the size, because the file has a writer | `nfs_can_extend_write` makes the next write send the whole page. |
| Has `O_DIRECT`, goes through the MDS and reaches the cached size | Takes its end for the size, with an attribute barrier, in `nfs_writeback_check_extend` | The append overwrites. It needs no second thread. |

The finder's guess for the third, a GETATTR without a size, was wrong: Linux sends no GETATTR with a direct WRITE.

## A reverted fix of the size

The reply to a WRITE or LAYOUTCOMMIT that left the host with too small a size had the current one. A flush that might do so was refused its layout,
because a data server's reply has no attributes; without that, 10 of 10 records were still lost. This passed `first-header-lets-locked-append-overwrite`,
but the independent test of the fix found that each half caused a new loss:

- A file's only writer lost synced records in 10 of 10 files, and 28 of 323 with a constant latency of 5 ms. Another host's `stat` had raised the recorded size, and the
  reply to a LAYOUTCOMMIT then lowered the writer's. No `fstat` avoids that. `linux/layout-commit-shrinks-locked-writer` keeps the case.
- The refusal sent an `O_DIRECT` header through the MDS, which lost 40 of 40 records instead of none.

## A reverted fix of the zeros

If the file was longer than a host's cached size, which ended within a page, GETATTR omitted the change attribute until the unlock.
`NFS_INO_INVALID_CHANGE` then stayed set, and Linux extended no write. Both scripts of the zeros passed 4 of 4 runs. Two independent tests found:

- A GETATTR does not name its mount, so a second mount of that host missed invalidations. Its write undid another host's saved overwrite in 5 of 5 files,
  even after a new open. `linux/lock-lets-second-mount-undo-write` keeps the case.
- Without `sync`, 1,000 scattered writes of 8 bytes took 2,002 WRITEs and 10 to 110 s, instead of 2 and 0.07 s.

A program can avoid the original loss with `fstat`, but not the new one.

## Still open

| Script in `linux/` | Why |
|---|---|
| `first-header-lets-locked-append-overwrite`, `header-write-zeroes-locked-append`, `unsynced-header-zeroes-locked-append` | See the reverted fixes. |
| `unsynced-header-lets-locked-append-overwrite` | No request lies between the LOCK and the choice of the offset. The WRITE equals that of a program that means to overwrite. |
| `indirect-header-lets-locked-append-overwrite` | The host already has a layout, so its only request is a WRITE to a data server. |
| `header-write-gives-locked-reader-zeros` | No reply [discards a writer's pages](linux-kernel-limits.md). |
| `direct-write-lets-locked-append-overwrite` | The reply has no attributes. |

LOCK returns no attributes, and only a state recovery makes Linux fetch them. A recovery at the LOCK [has failed before](locked-truncate-does-nothing.md).
**A failed attempt** forced one only at a direct WRITE that crosses the cached size. It lost 0 of 3 records, but a recovery marks every file that the host has open for writing:
the other host's next two appends, to other logs, each took 80 s. Every handover would repeat that, also for programs that never append, so it was not kept.
