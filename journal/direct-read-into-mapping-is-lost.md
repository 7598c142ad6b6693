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

**io_uring: fixed for a process with one ring.** No register holds the buffer, so the mount reads the entries of the submission ring. It also finds completed
requests there, and must not write to their buffers. A ring reuses its entries in order, so a single match is the request itself, or a read of the same
range that was submitted during it. That costs a read of `maps` and of the ring for each inspected request.
`client/io-uring-read-into-mapping-is-lost` failed 1 of 1 runs before, and passed 3 of 3 after.

**Idle rings: fixed.** A ring whose `fdinfo` shows as many completions as consumed entries counts as idle. [An extra completion](extra-completion-misplaces-read.md) can make those counts equal,
so a match in such a ring makes the read ambiguous. With several rings, each inspection now lists the caller's descriptors.
`client/read-beside-second-ring-is-lost` failed 2 of 2 runs before, and passed 3 of 3 after.

**Still open.** With a second busy ring, a registered descriptor, a vector or the file's position, an old entry can be the only match, so the mount uses none. A reused entry
is gone, and overlapping reads are ambiguous, also in one `io_submit`. In each case, a read into anonymous memory whose entry or vector was reused looks the same,
and a write to the mapped file would then destroy data.
`EAGAIN` does not make io_uring repeat a request; see [the appends](vector-append-is-torn.md). `client/read-with-reused-ring-entry-is-lost` is the expected failure.

**Tests.** Before the fix, `client/second-mapping-loses-read-data` lost 59 of 2,000 blocks, `client/unlock-drops-direct-read-into-mapping` 2 of 600,
and `client/each-read-call-fills-mapping` failed 9 of its 12 cases. Each passed 3 of 3 runs with it.
