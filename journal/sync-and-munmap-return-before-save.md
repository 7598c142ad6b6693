# `syncfs` and `munmap` return before the save

**Found by** the review of the mount's documented limits. **Both stay open.**

| Call | Result | Why no fix exists |
|---|---|---|
| `sync`, `syncfs` | 20 of 20 open files were unsaved afterwards on 7.3 (`client/syncfs-saves-nothing`). | No request arrives before protocol 7.47. [fuse-correctness.md](fuse-correctness.md) has the attempts. Saving within each `write` would hide it, at the cost of `O_SYNC` for every program. |
| `munmap` and exit before 6.16 | 13 of 20 files were unsaved afterwards on 6.12 (`client/munmap-returns-before-save`). | The kernel copies the pages and returns without waiting for a reply, and RELEASE is a background request. |

`fsync`, `msync` and `close` are exact on all kernels.
