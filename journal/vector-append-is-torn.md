# `writev` tore appends, and `RWF_APPEND` by AIO overwrote them

**Found by** the review of the mount's documented limits.

**`writev`: fixed from Linux 6.6.** On an `O_RDWR` descriptor that got `O_APPEND` later, the page cache split the call at a page boundary, and another host's append came
in between. Writers now bypass the cache. `client/vector-append-is-torn` tore 212 of 300 appends on 573aadc, and none since. Older kernels need the cache for mappings, and so does an opener that the mount cannot trace.

**`writev` through the cache: fixed.** `fuse_fill_write_pages` ends a request early only after its first page. Before an append that ends there, the mount makes
the client defer recalls until the next WRITE, for at most 1 s, unless `/proc` shows that the call has no second part. If a fault takes the grant all the same,
a traced call gets a short count. `client/vector-append-is-torn-on-linux-6-1` tore 160 of 300 appends before, and passed 3 of 3 runs after.
An untraced append that happens to end at a page boundary can delay another host by that second.

**`RWF_APPEND` by AIO: fixed.** `fuse_write_flags` sends only the descriptor's flags. Direct AIO is synchronous on this mount, so the caller is still in `io_submit`,
and the mount reads its control blocks. `client/asynchronous-append-overwrites` failed 1 of 1 runs before, and passed 3 of 3 after.

**`RWF_APPEND` by io_uring: fixed while the ring has its entry.** The mount reads the caller's rings, and accepts such an entry only if its buffer holds the request's
data, because old entries stay there. It does so only for a write at or beyond the kernel's size that is not at the file's end, whose data it now copies once more.
`client/io-uring-append-overwrites` failed 1 of 1 runs before, and passed 3 of 3 after. **Tried first:** raising the kernel's size and answering `EAGAIN`, so that
io_uring would choose the offset again. On 7.3 the program got that error, with and without `IOSQE_ASYNC`.

**New bug,** found by its independent test. An old append entry with a reused buffer moved a write to a registered descriptor. Such a write now makes
that entry ambiguous, and a direct write must have its entry's length. `client/old-ring-entry-misplaces-write` failed 1 of 1 runs before, and passed 3 of 3 after.
If an append and another write both match, the descriptor's mode decides.

**`RWF_APPEND` by an untraced caller, a reused entry or [some registered descriptors](registered-append-overwrites.md): open.** The request equals that of a plain write at the kernel's size, as from hosts
that fill disjoint ranges in order, which must not be moved. For the first two, nothing else that the mount can read differs, so no fix exists.
`client/untraced-append-overwrites` is the expected failure; `O_APPEND` is safe.
