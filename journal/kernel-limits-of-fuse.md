# Bugs of the FUSE mount that no reply or wait prevents (open)

The functions are those of Linux 6.12. Attempts that other files describe are linked.

| Bug | Why | Attempts | Test |
|---|---|---|---|
| A silent mount keeps the size and the dirty pages of a file that it writes. | `filemap_splice_read` ends at `i_size` without a request, and `generic_write_checks` gives appends that same value. The guard cannot know whether another host has changed the file, so it would act in every MDS outage. | [The raise](guard-for-read-write-files.md) lost data. | `client/paused-writer-serves-old-size` |
| `statx` with `AT_STATX_DONT_SYNC` gives almost 2^62. | `fuse_update_get_attr` then calls only `generic_fillattr`, which returns `i_size`. A transfer at an offset sends a READ only if that size exceeds it, so a size that forces every READ is wrong for this call. | None is possible. | `TestIdleDescriptorRegainsItsSizeAfterOutage` |
| A stopped guard drops no page. | Only a write to the device drops one, and it needs a running thread. | An io_uring timeout that was linked to a write should have let the kernel do it. In a test with a pipe, the write followed the timeout, but never while the process was stopped. | `client/frozen-guard-serves-old-pages` |
| A direct read into a mapping is lost. | `invalidate_inode_pages2_range` removes a pinned page, and `fuse_file_mmap` calls it for a direct open without a request. The mount never sees a read from another file system. | [Tracing](direct-read-into-mapping-is-lost.md) covers the reads that it sees. | `client/direct-read-from-other-file-system-is-lost` |
| An appender's mapping gives `ENODEV` before Linux 6.6. | `fuse_file_mmap` refuses a shared mapping of a direct open. | A cached open was built again. A stalled append of 200 bytes then returned 96, which breaks the promise of atomic appends for a clear error. | `client/appender-mapping-gives-enodev` |
| SIGKILL does not end a write behind a waiting read. | The writer sleeps in `folio_lock` before its request. Only the reply to the READ unlocks that page, and an error would fail the reader. | None is possible. | `client/write-behind-read-is-unkillable` |
| An untraced plain write at the end gets `EINTR`. | `fuse_write_flags` omits `RWF_APPEND`, so the two requests are equal, and either guess loses data. | [Accepting it over zeros](stalled-appends.md) lost a record. | `client/untraced-write-gives-eintr`, `client/untraced-append-beside-truncate-leaves-hole` |
| `umount -f` leaves old pages. | `fuse_umount_begin` calls `fuse_abort_conn` without a request. That drops no page, and the guard's notifications then have no effect. | None is possible. | `client/forced-unmount-serves-old-pages` |

## Without a proof

- **`getcwd`.** It reads the dentries without a request. Only a lookup of the new name before the other host's rename returns would move them. That needs pushes for directories, and
  an open state for working directories, of which the kernel tells nothing. It was not built (`client/getcwd-gives-former-path`).
- **A reused io_uring entry.** Distrusting every second ring would end the [misplaced read](extra-completion-misplaces-read.md), but it lost direct reads instead, and was withdrawn.
- **`fgetxattr` of an ACL, and `O_PATH`.** The kernel answers the first from its cache, and sends no OPEN for the second. Both need the same pushes or opens for every
  looked-up inode, which were not built (`client/descriptor-gives-former-acl`, `client/path-descriptor-of-deleted-file-gives-estale`).
