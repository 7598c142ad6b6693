# A direct read into a shared mapping was lost

**Found by** the independent attempt to break the [new page cache](inferred-kernel-size-and-pages.md), which made `O_RDWR` descriptors direct.
573aadc had it only for `O_DIRECT`, `O_RDWR|O_APPEND`, and inputs that another host had open with `O_RDWR`.

**Cause.** `fuse_direct_io` pins the buffer before its request. `invalidate_inode_pages2` drops a page whatever its pins, so the reply fills a page
that belongs to no file. The kernel calls it at each `mmap` of a direct open, and the mount at each unlock.

**Fix.** The mount reads the buffer's address and the caller's mappings from `/proc`. If the buffer maps a file of the mount, it writes the data
to that file and drops the pages before the reply, so nothing depends on the pinned pages. An `O_RDWR` open whose caller it cannot trace is cached, as before Linux 6.6.

| Rejected, on paper | Reason |
|---|---|
| Hold a write-back's reply until the reads have ended, and retrieve its page again | The pin precedes the request by an unbounded time, so the mount does not know all reads. |
| `EINTR` for a read that overlaps a write-back | Programs without a mapping would get it too. |
| Cache every `O_RDWR` open | The kernel copies a refused write or a misplaced append into its pages before the request. |

**Cost.** Each `O_RDWR` open reads one file in `/proc`. While any file with such an open has cached pages, each direct read inspects its caller.
The first version read the whole of `maps`, which its independent test measured at over 30 times a read's cost with 3,000 mappings. `pagemap` now rules out anonymous buffers first.

**Still open: io_uring.** No register holds its buffer, and the program may reuse the ring's entry. The same holds for overlapping reads in one `io_submit`.
`EAGAIN` does not make io_uring repeat a request; see [the appends](vector-append-is-torn.md). `client/io-uring-read-into-mapping-is-lost` is the expected failure.

**Tests.** Before the fix, `client/second-mapping-loses-read-data` lost 59 of 2,000 blocks, `client/unlock-drops-direct-read-into-mapping` 2 of 600,
and `client/each-read-call-fills-mapping` failed 9 of its 12 cases. Each passed 3 of 3 runs with it.
