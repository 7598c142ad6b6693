# The mount inferred the kernel's size and pages

**Found by** the independent tests of the clients, of users' work and of recorded histories. With no fault, followers read zeros or an early end
of file, `SEEK_END` under a lock gave an old size, locked or synced stores were lost, and refused bytes were read. Seventeen scripts showed it.

**Cause.** The mount took the size in its last reply for the kernel's, although the kernel ignores a reply that overlaps a write, a notification or
another reply. It corrected the size by storing the file's last byte, which could undo a store, and it assumed that a cached write's page stays current.

**Fix.** [docs/page-cache.md](../docs/page-cache.md) has the design. Writers bypass the page cache from Linux 6.6. Readers, mappings, `SEEK_END` and older kernels
need the size and pages all the same, so the size now grows only by a notification without data, between two drops of the old last page. That replaced
`raiseKernelSize`, `publishExtension`, `dropOverwrittenPages` and `isKernelSizeUnknown`. A direct read at the end of a file now fetches the size, as the kernel's GETATTR did.

| Rejected, on paper | Reason |
|---|---|
| Direct I/O alone | It passed 10 of the 17 scripts in an earlier trial, and gives `ENODEV` for shared mappings before 6.6. |
| A store of length 0 to raise the size | `fuse_write_update_attr` ignores it. |
| A copy of each page, and a write of the difference | The mount never learns of an eviction, so the copies would grow to the size of the file. |
| `AUTO_INVAL_DATA` before 6.6, for a request before each read | The kernel would drop pages unknown to the mount, which then cannot tell whether a write holds its last page locked. |

**Tests.** `client/concurrent-calls-match-model` is a seeded mix of calls by nine processes on three mounts. On 573aadc it failed for seeds 1 to 3
with 1,500 calls for each process, but passed seed 1 with 400.
`client/concurrent-calls-on-linux-6-1` and `-6-12` run it in guests. On a machine of CI they took 470 and 310 s of their 600 s, so their steps are now split over three and two runs.
Each part starts its slots where the previous one has about ended, so that they cross the same page boundaries.

**Wrong guess.** The first version took a cached write that ends at a page boundary to hold no page lock. One that begins inside that page does,
and the test deadlocked on 6.1.

**Built and withdrawn: direct reads for `O_RDONLY` too** (874cf11). All scripts passed, but it caused two new bugs. An AIO read returned 0 at the kernel's old size.
A read into a shared mapping lost 13 of 600 blocks beside a process that opened the output, because the open dropped the page that the read had pinned.
`O_RDWR` inputs, which stay direct, lost 11. An open now drops pages only for another client's change, and `client/read-into-mapping-is-lost` passes for both.

**Wrong guess.** After another host's truncate, it seemed enough to send one reply without a notification. On 6.1 the test then got 22,657 from `SEEK_END` under a lock,
for a file of 20,363 bytes: that reply had been voided, and so had the seek's. The mount now lowers the size through a child's `stat`, and reads it back.
Without locks, `client/seek-after-truncate-gives-old-size` got 68 wrong sizes in 600 before, and none in 3 runs after. Each such truncate costs one child process on a host that then locks, seeks or reads.

**[Fixed later](direct-read-into-mapping-is-lost.md): an `O_RDWR` input read into a mapping.** The data of a direct read is lost if its buffer is a mapped page that is dropped meanwhile. An unlock does that
(`client/unlock-drops-direct-read-into-mapping`, 1 of 600 blocks), and the kernel does it at each `mmap` of a direct open (`client/second-mapping-loses-read-data`, 17 of 2,000).
The pin precedes the request, and no reply makes the kernel repeat it. 573aadc had this only for `O_DIRECT`, and for inputs that another host had open with `O_RDWR`.

Caching `O_RDWR` on all kernels, as before 6.6, was tried. It passed 4 runs of `user/follower-reads-misplaced-append` and 2 of the seeded test, but tore 29 of 300 `writev` appends.
It would also put misplaced and refused bytes into pages for a moment, and cost 250 ms for each partial write to an evicted page. Those affect far more programs, so it was not kept.

**[Fixed later](reader-misses-unlocked-overwrite.md): overwrites without a lock.** An `O_RDONLY` descriptor reads another host's overwrite only after the next open, `stat` or poll.
`client/reader-misses-unlocked-overwrite` shows it. `AUTO_INVAL_DATA` would cure it, but lets the kernel drop all pages at each new mtime, even after this host's own write-back,
which widens the previous fault to every `stat`. That was not built. Before 6.6, `client/shared-mapping-gives-enodev` shows the one mapping that is still refused, besides that of `O_RDWR|O_APPEND`.

**Cost.** Median times of a 4 KiB call in µs, in three alternating runs at a load average of 60 to 100. `O_RDWR` reads now go to a data server, which will slow SQLite's queries.

| Call | 573aadc | de68f10 |
|---|---|---|
| Warm random read, `O_RDONLY` | 3, 3, 3 | 3, 2, 3 |
| Warm random read, `O_RDWR` | 3, 3, 3 | 541, 364, 246 |
| Extending write, `O_WRONLY` | 33, 48, 47 | 50, 46, 40 |
| Extending write, `O_RDWR` | 43, 42, 50 | 69, 104, 106 |
| Random overwrite, `O_RDWR` | 32, 55, 46 | 148, 154, 76 |
| Open and close | 145, 148, 203 | 131, 124, 132 |

The kernel also drops all pages of a file at each `mmap` of an `O_RDWR` descriptor.

**Runs at de68f10,** on a busy machine. Each reported script passed 3 of 3 runs on 7.3, `user/follower-reads-misplaced-append` 20 of 20, and the seeded test 20 new seeds.
Each passed once in 6.1 and 6.12 guests, `client/locked-append-overwrites-record` at ebc9934, and `user/open-undoes-mapped-store` only on an earlier version. The script of the unkillable open ran only on 7.3.
pjdfstest (8,798 tests) and fsx (47,000 operations; 3,500 in each guest) passed before the last two changes of the size, and fsx (23,500) on 7.3 after them.
