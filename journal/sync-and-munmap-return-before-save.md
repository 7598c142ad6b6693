# `syncfs` and `munmap` return before the save

**Found by** the review of the mount's documented limits. **Both stay open.**

`fsync`, `msync` and `close` are exact on all kernels.

## `sync` and `syncfs`

No request arrives before protocol 7.47. On 7.3, 20 of 20 open files were unsaved afterwards (`client/syncfs-saves-nothing`).

From the introduction of `SB_I_NO_DATA_INTEGRITY`, `sync_inodes_sb` only wakes the flusher of a FUSE mount, and returns. So the call waits for no
page, inode or request, and only a write that is saved before it returns can be saved before `syncfs` does.

| Attempt | Result |
|---|---|
| Keep an inode dirty, so that `fuse_write_inode` sends a SETATTR. Built as a separate server, on 6.1 and 6.12. | `utime`, `chmod`, `setxattr` and `truncate` dirty no inode. Lowering the size within `generic_file_direct_write` does, and `syncfs` then waited for the reply. But the inode's eviction hit the `WARN_ON` in `fuse_evict_inode` on both kernels, and keeping it open would make `umount` fail. |
| Mount as `fuseblk`, which gets SYNCFS from 6.18, for root only. | A server that was killed as the last process of its mount namespace stayed in state D, in `fuse_send_destroy`, on 6.12. As `fuse` it exited. |
| Save within each `write`. | The script passed, but two promises broke, as shown below. Stores through a mapping would still be unsaved after `syncfs`. It was not kept. |

The kernel holds the inode's lock during a WRITE, and no signal ends a wait for that lock. A write that waits through an outage
therefore makes every other writer of the file unkillable. Three runs of each version, at a load average of about 100:

| Test | Saving later | Saving within `write` |
|---|---|---|
| `client/second-writer-is-killable-in-outage` | Passes | Fails each time: state D, 20 s after SIGKILL |
| `history/repair-in-restart-moves-mtime` | Passes (one run) | Fails each time: the mtime is 5.2 to 5.3 s from the write's return |
| Writes of 4 KiB and `close`, MB/s | 44, 33, 36 | 0.9, 0.5, 0.6 |
| Writes of 128 KiB and `close`, MB/s | 436, 365, 173 | 25, 20, 20 |

`test/fuse`, with its nightly run, and the 47 other scripts that were run passed with it.

## `munmap` and exit before Linux 6.16

On 6.12, 13 of 20 files were unsaved afterwards (`client/munmap-returns-before-save`). `fuse_vma_close` waits only for the pages' write-back flag, which the
kernel clears as soon as it has copied them. RELEASE follows those WRITEs in the background. The call waits for no request, so no mount can delay it.
