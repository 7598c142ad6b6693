# A refused write was read, and erased a store

**Found by** the independent tests of the FUSE mount and of the recorded requests. Beside repeated writes that got `EDQUOT`, 30,334 of 33,391 reads gave their bytes.
One such write also erased an earlier store to a mapping, and `msync` succeeded.

**Cause.** The kernel copies a cached write into its pages before the request.

**Fix.** An open with `O_RDWR` in a quota bypasses the page cache, under the same conditions as one beside another host's updates. The kernel then writes dirty pages
back before the write, and copies nothing. Any other refused write marks its bytes, and a write-back of such a page fails the next save with `EIO`.

Accepting the part within the file as a short write was not built, because a write beyond the quota must change nothing. Holding the reader's GETATTR was not built either: the copy can follow it.

**What remains.** Readers can still see a refused write through a cached descriptor: before Linux 6.6, for an untraced opener, after a quota was set, or with another error.

**Tests.** `client/reader-sees-refused-write`, `client/refused-write-discards-mapped-store` and `client/write-beyond-new-quota-discards-mapped-store`.

**Cost.** Reads through such a descriptor are requests. The speed was not measured.
