# A page fault on the buffer splits a cached append

**Found by** the independent test of [the fix of a torn append](background-save-tears-append.md). Another host's record landed inside 9 of 150 appends, and a background save could commit a first part alone.

**Cause.** The kernel copies the buffer with page faults disabled, and ends the WRITE where that copy ends, at any offset. The mount expects a rest only at a page boundary of the file, and only one.

**An attempt that was not kept.** The mount traced each cached WRITE with `O_APPEND`, and counted the remaining bytes of its call over any number of parts. A WRITE continued an append only if its thread was still in the same system call.
Another thread's `close` polled that thread, which also fixed `client/shortened-append-delays-close`.

`client/buffer-fault-splits-cached-append`, an expected failure, passed with it. In a load of `write` and `writev` calls of 200 to 30,000 bytes from untouched pages, beside another host's appends,
165 of 301 records were torn before, and none of 621 afterwards.

Its independent test found no torn record among 11,556 appends, but four regressions without a fault. The present code has the first three only where a WRITE ends at a page boundary.

- A `writev` took 5 s beside threads that map the last page, because reading the caller's vector needs `mmap_lock` while the WRITE keeps that page locked.
- After an append that `RLIMIT_FSIZE` had shortened, `ftruncate`, `fchmod`, `futimens` and `fallocate` took 5 s. They do not call `endSplitAppend`.
- The next `write` with the same buffer and length looked like the rest of that append, and gave `EIO` after another host's append. Nothing compared it with the remaining length.
- A series of short appends kept another host waiting for 28 s, because each cleared the deadline of the deferred recall.

The first takes only a plain `writev`. Repairs of these four are the next thing to try.

**What it did not cover.** The WRITE of an `RWF_APPEND` on a descriptor without `O_APPEND` equals a plain one at the end of the file.
Tracing those too would add that cost to every sequential write through `O_RDWR`, so it was not built. AIO and io_uring were left out, because the mount cannot always tell which entry has sent a WRITE.

For an untraced caller, the parts of one call are the same requests as successive calls from resident buffers. The only state that differs is the inode's lock, which is held between the parts.
A save would have to take that lock first, but its holder can be a `write` that waits for memory, and so for that save.
