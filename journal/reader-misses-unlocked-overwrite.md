# A cached reader missed another host's overwrite

**Found by** the review of the mount's documented limits. An open `O_RDONLY` descriptor read old bytes for up to a minute. Before Linux 6.6, the readers
that avoided this by bypassing the cache got `ENODEV` from `mmap`.

**Cause.** A cached read within the kernel's size sent no request.

**Fix.** With `AUTO_INVAL_DATA`, each such read sends a GETATTR, at which the mount drops the pages if another client has changed the file. Before 6.6, a reader
beside another host's `O_RDWR` open is now cached, and drops them at each read. The flag also makes the kernel drop all pages at a new mtime. While this host has the
file open for writing, the mount therefore voids the replies that the kernel does not need.

**Cost.** A warm read of 4 KiB took 15, 32 and 16 µs instead of 1, in three alternating runs. It needs a request to the MDS whenever `fstat` would, and so waits during its outage, even for pages that are not cached.

**What remains.** Mappings, `splice` and `sendfile` send no such request. They see the overwrite after an open, a lock, a `stat`, a read or [the poll](sendfile-stops-at-old-size.md).

**Tests.** `client/reader-misses-unlocked-overwrite` (19 of 20 reads) and `client/shared-mapping-gives-enodev` failed before the fix, and pass with it.
