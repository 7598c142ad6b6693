# A refused write was read, and erased a store

**Found by** the independent tests of the FUSE mount and of the recorded requests. Beside repeated writes that got `EDQUOT`, 30,334 of 33,391 reads gave their bytes.
One such write also erased an earlier store to a mapping, and `msync` succeeded.

**Cause.** The kernel copies a cached write into its pages before the request.

**Fix.** If a cached write exceeds the quota, its part within the file is accepted as a short write. Any other refused write marks its bytes, and a write-back of such a page
fails the next save with `EIO`. Both scripts took a short count for a failed setup, and now require that the file has exactly the counted bytes.

**A failed attempt.** Opens with `O_RDWR` in a quota first bypassed the page cache. The kernel drops all pages at each `mmap` of such an open, so the independent test of that fix
lost 12% to 19% of an output that was filled by direct reads. Holding the reader's GETATTR was not built, because the copy can follow it.

**What remains.** Readers can briefly see a cached write that is refused with another error.

**Tests.** `client/reader-sees-refused-write`, `client/refused-write-discards-mapped-store` and `client/quota-loses-direct-read-into-mapping`.

**Cost.** Such a write overwrites the file up to its end, and only its repetition gets `EDQUOT`.
