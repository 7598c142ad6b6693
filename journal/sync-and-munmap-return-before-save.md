# `syncfs` and `munmap` return before the save

**Found by** the review of the mount's documented limits. **Both stay open.**

`fsync`, `msync` and `close` are exact on all kernels.

## `sync` and `syncfs`

No request arrives before protocol 7.47. On 7.3, 20 of 20 open files were unsaved afterwards (`client/syncfs-saves-nothing`).

| Attempt | Result |
|---|---|
| Keep an inode dirty, so that `fuse_write_inode` sends a SETATTR. Built as a separate server, on 6.1 and 6.12. | `utime`, `chmod`, `setxattr` and `truncate` dirty no inode. Lowering the size within `generic_file_direct_write` does, and `syncfs` then waited for the reply. But the inode's eviction hit the `WARN_ON` in `fuse_evict_inode` on both kernels, and keeping it open would make `umount` fail. |
| Mount as `fuseblk`, which gets SYNCFS from 6.18, for root only. | A server that was killed as the last process of its mount namespace stayed in state D, in `fuse_send_destroy`, on 6.12. As `fuse` it exited. |
| Save within each `write`. | The script passed. A 4 KiB write took 2.3, 3.0 and 3.5 ms instead of 40, 18 and 47 µs. Stores through a mapping would still be unsaved after `syncfs`. It was not kept. |

## `munmap` and exit before Linux 6.16

On 6.12, 13 of 20 files were unsaved afterwards (`client/munmap-returns-before-save`). `fuse_vma_close` waits only for the pages' write-back flag, which the
kernel clears as soon as it has copied them. RELEASE follows those WRITEs in the background. The call waits for no request, so no mount can delay it.
