# `writev` tore appends, and `RWF_APPEND` by AIO overwrites them

**Found by** the review of the mount's documented limits.

**`writev`: fixed from Linux 6.6.** On an `O_RDWR` descriptor that got `O_APPEND` later, the page cache split the call at a page boundary, and another host's append came
in between. Writers now bypass the cache. `client/vector-append-is-torn` tore 212 of 300 appends on 573aadc, and none since. Older kernels need the cache for mappings, and still split: `client/vector-append-is-torn-on-linux-6-1` tore 132 and 171.

**`RWF_APPEND` by AIO or io_uring: open.** `fuse_write_flags` sends only the descriptor's flags, so the request equals that of a plain write at the kernel's size. Treating
such a write as an append, or refusing it, would break hosts that fill disjoint ranges in order: theirs are at the kernel's size too. The flags of io_uring are in a ring that the
program may already have reused. `client/asynchronous-append-overwrites` is the expected failure; `O_APPEND` is safe.
