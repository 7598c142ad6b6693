# Cleaning and defragmenting the store

## The cleaner read the whole log

A long nightly run read about as much as it wrote. A thirtieth of the run has the same load for each server:
`bench nightly --clients 40 --open-files 833 --data-servers 3 --live-data 273MiB --faults none --duration 200s`.
Its data servers' `/proc/PID/io` showed reads of 6% until the first segment was cleaned, and then steps of whole
segments. The cleaner read a segment to learn who owns its blocks. Reading only the frame headers is no fix: about one
block in five is a header.

The index now has a list of pages for each segment. A write adds its page unless the page already points into that
segment. The list is only a hint, so the format version is unchanged: if live blocks remain, the cleaner scans the
segment as before. A rebuild makes the lists again, and the backup omits them.

| A thirtieth of the run, one run each | Read, MiB | Written, MiB | Share |
|---|---|---|---|
| 035220a | 3,967 | 4,637 | 86% |
| Before the change | 4,519 | 5,007 | 90% |
| Page lists (63647f3) | 599 | 4,843 | 12% |
| All changes of this entry | 516 | 4,556 | 11% |

The full run on an idle 32-core machine, 60,000/s for 180 s, with and without this entry's four speed changes. There
was time for **one run each**, not three.

| | Without | With |
|---|---|---|
| Read and written in the first 180 s | 65.4 and 84.2 GiB (78%) | 11.7 and 100.0 GiB (12%) |
| Read requests in that time | 0.95 million | 2.54 million |
| Saved writes/s | About 51,000, from the progress lines | 59,943 |
| Latency | Stopped after 235 s, without a report | p50 52 ms, p99 8.3 s, longest 11.1 s |

The final check is not included; 20 s later the share was 17%. The backlog does not grow: 10,221 operations were queued
at the end. But the rate alternates between about 45,000 and 80,000/s. The run wrote 569 MiB/s, and fio sustained 556
on such a disk, with the same slow periods (nightly-speed.md), so the disk is the likely limit. The cost of the change
is 2.7 times as many read requests. A synced 4 KiB append takes 7.0 to 8.1 µs of CPU on tmpfs, and took 7.2 to 7.9.

## Write amplification

`TMPDIR=/dev/shm go test -run '^$' -bench Churn -benchtime 1x ./internal/ds/objectstore` replaces random objects in a
store of 1 GiB. Skewed means that a tenth of the objects get nine tenths of the replacements. Bytes written for each
new byte, with the index, at 80% full and 64 segments, one run each:

| Each row adds to the previous one | 1 MiB objects | Skewed | 64 KiB objects | Skewed |
|---|---|---|---|---|
| Before | 4.09 | 4.26 | 6.15 | 6.25 |
| Page lists | 4.11 | 4.33 | 6.13 | 6.12 |
| Keep about 1% free instead of 7%; short rounds | 3.02 | 3.92 | 4.77 | 5.69 |
| Order by benefit times the square root of age | 3.06 | 3.52 | 4.76 | 4.31 |
| Times age instead; twice the warm-up from here on | 3.16 | 3.46 | 5.16 | 4.86 |
| Compact the index after 8 checkpoints instead of 2 | 2.98; 3.09 again | 3.45 | 4.16 | 4.01 |

With 1 MiB objects, 50% full went from 1.68 to 1.63, and 90% from 7.51 to 6.39. The index was a surprise: with 256
segments and 64 KiB objects it was 1.74 of 5.07 bytes, and is now 0.41 of 3.72. More sublevels make a lookup that misses
the cache slower, which is unmeasured.

**The target of 2.5 is missed.** If deletions are uniformly random, no order or separation predicts them. A cleaned
segment then has a utilization u with (u - 1) / ln u = 0.8, which gives 1 / (1 - u) = 2.69 for small objects, with no
reserve at all. With 256 segments of 4 MiB the benchmark gives 1.94, but only because a segment then holds four
objects. Real disks have segments of 64 MiB, so the segment size stays.

A model of 2,048 segments with 64 objects each, without an index, chose the design:

| Free space | Order | Uniform | Skewed |
|---|---|---|---|
| 7.5% | Sparsest first | 3.72 | 3.95 |
| 0.8% | Sparsest first | 2.70 | 2.98 |
| 0.8% | Square root of age | 2.71 | 2.06 |
| 0.8% | The same, with 4 segments in a round instead of 16 | 2.70 | 2.18 |
| 0.8% | The same, with 16 and a second log head for moved blocks | 2.70 | 2.05 |
| 0.8% | **Age** | 2.72 | 1.92 |
| 0.05% | Sparsest first, second head | 2.62 | 2.98 |

A second head was therefore not built: a round of 16 segments already fills segments with moved blocks alone. The model
and the benchmark both clean between writes, so they overstate that separation under concurrent writes. Age beat its
square root in the model, and lost in the small store with small objects.

Late cleaning would have shown a busy store as 1% free, and placement would have refused it large repairs. The reported
free space now includes the dead blocks beyond a tenth of the log.

## Defragmentation

A write marks its page in the index when it reaches 4 extents, or up to 8 for a full page. A marked page whose object
has had no write for a minute is rewritten as one extent. `TestQuietStoreDefragmentsInactiveObjects` counts 256 reads
for each MiB before, and 1 after. A round moves about 4 MiB, and starts only after 200 ms with at most 10 reads and log
frames. That is at most about 20 MiB/s. A store that is always busy, or has under a fifth free, is not defragmented,
apart from the cleaner's writing in object order. Pages that the first release fragmented have no marker.

## The backup's flush

In the small run above, 58 checkpoints spent a mean of 22 ms on the backup and 31 ms on the index, on a busy machine.
Writes do not wait for either, unless the store is full or a checkpoint is overdue. The backup wrote 1.0% as much as
the log, and the index 1.3%, before the change to compaction. It stays as it is.

## ENOSPC instead of "store is full"

Between two measurements of the disk the store subtracts what it allocates. It missed three things: the reserve file,
appends made during a measurement, and the preallocated end of a segment, which was up to half of a 2 MiB segment. The
first took 12 of the 17 MiB of margin on the test's disk, and a measurement that was descheduled could take the rest.

## Holes instead of copies

The bound of 2.69 holds only for a cleaner that frees whole segments. Since 26cfc4a, a store with little free space punches
holes for dead runs of at least 512 KiB, if that returns half of a segment's dead blocks. It still copies a segment
that is under a tenth live, which bounds the number of files.

| Bytes written for each new byte, one run each | Before | With holes | Skewed, before | Skewed, with holes |
|---|---|---|---|---|
| 1 MiB objects, 50% full | 1.63 | 1.39 | | 1.12 |
| 80% full | 2.98 | 1.21, also in three runs on ext4 | 3.45 | 1.11 |
| 90% full | 6.39 | 1.32 | | 1.17 |
| 64 KiB objects, 80% full | 4.16 | 4.19 | 4.01 | 3.85 |

A running cluster of two stores of 1 GiB held 205 files of 4 MiB. About 770 were replaced while one server was killed five
times. The other wrote 1.08 bytes for each new byte, and `verify` and a comparison of all files found no difference.

- The frame headers name every page that can reference a block, so a hole does not rely on the page list, which is a hint.
- The count of a segment's holes is in a new index table. `st_blocks` would need no table, but a compressing file system
  would then hide dead blocks from the cleaner.
- The cost is fragmented free space. The limit of 512 KiB is a guess for rotating disks, and no throughput was measured on
  an aged file system. A limit of 64 KiB would help the last row, at the price of segments with 1,000 extents.
- The case of 64 KiB objects at 90% never ends: a write finds the store full, and waits for the background cleaner that the
  benchmark has stopped. Without holes it did not end within 800 s either.

## On a running cluster

`bench/fragmented_reads.sh` counted 4,096 device reads for a file of 16 MiB, and 37 two minutes later.

One run of 10 minutes offered 50,000/s, which is 90% of fio's 547 MiB/s at 10 KiB for each write. It wrote 554 MiB/s and read 108.
With cleaning a write therefore takes 11.3 KiB, and the run was at 100% of fio's rate. About every 35 s the rate fell
to 41,000/s for 15 s, and then worked off the backlog at 65,000/s. Reads were 13% of the bytes written early on, and 23% at
the end. The disk of 252 GiB had only 79 available, so the cleaning threshold rose as the logs grew.

## Next steps

- Repeat the 10 minutes on a disk with more free space. Segments separated by lifetime remain untried: the store would have to
  predict it from an object's write rate, and a second log head costs a second write in each sync.
- Measure shorter holes on an SSD, and let the benchmark reclaim before each write.
- Let the scrub mark old fragmented pages, and give a busy store a small share of time for them.

## The index size in a full store

`TestScatteredDeletionsFreeSpaceInFullStore` failed in 3 of 58 runs on two threads. It required more than 210 new objects after 280 deletions.
The cleaner had freed the same space in every run. The index usually measures 1.4 MiB, which leaves room for 221 objects, but up to 2.9 MiB with
the temporary files of a compaction, which leaves room for 185. The test now adds the growth of the index, and requires 11/12 of the deleted bytes.
The higher measurement stays until the next checkpoint. Measuring the index before refusing a write would return that space sooner.
