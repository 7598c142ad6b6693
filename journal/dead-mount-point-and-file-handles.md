# A dead mount refused its successor, and file handles went stale

**Found by** the independent test of everyday use.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After SIGKILL, a repeated `mirrorfs mount` failed with `ENOTCONN`. | Only the mount helper detached a dead mount. | The command does so too, for its own file system type. | `client/mount-refuses-dead-mount-point` |
| `open_by_handle_at` gave `ESTALE` after the eviction of the inode. | The kernel issues handles for every FUSE mount, but resolves them only from its cache. | `FUSE_NO_EXPORT_SUPPORT` makes `name_to_handle_at` and `exportfs` fail at once. | `client/file-handle-gives-estale` |

That flag needs Linux 6.9. Resolving a handle was not built, because it holds only the node ID, and the MDS requires its own signed filehandle.

**Cost.** A re-export through nfsd, which worked until an eviction, is refused.
