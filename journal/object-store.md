# Data server storage engine

## Problem

A data server takes small stable writes to many objects, and multi-GiB streams. The test disk does
at most 25,000 syncs/s in total, and 90 stores share it, so one sync must cover many objects. Each
data byte should reach the disk once.

All figures are from one 32-core virtual machine with a virtio disk and ext4 without a journal.
Other jobs used the same disk and cores (load average 6 to 22), so single runs differ by up to 2x.

## Design

Segment files hold frames: one 4 KiB header block of records, then their data blocks. The blocks
stay there. The index maps each MiB of an object to 256 (location, checksum) pairs. Its changes stay
in memory until a checkpoint writes them to Pebble as one batch, after the log is durable.

Putting each write into Pebble at once was rejected without a measurement: with no write-ahead log
of its own, Pebble may flush a pointer to a block that is not yet durable. A checkpoint also stores
a page once for all the appends to it.

The other candidate, a journal in front of one file for each object, is [compared below](#comparison-with-a-journal-and-one-file-per-object).

## How to write the log

A standalone loop of write and sync, median of 3 runs. The streaming cases sync every 64 MiB.

| Method | 24 KiB, 1 file, syncs/s | 24 KiB, 90 files, syncs/s | 2 MiB, MiB/s | 8 MiB, MiB/s |
|---|---|---|---|---|
| Buffered, fallocate, fdatasync | 2,798 | 13,897 | 212 | 215 |
| O_DIRECT, growing file, fdatasync | 3,660 | 11,604 | 1,055 | 1,160 |
| **O_DIRECT, fallocate, fdatasync** | 4,473 | 13,467 | 1,058 | 1,221 |
| O_DIRECT, fallocate, O_DSYNC | 4,236 | 14,256 | 1,036 | 1,074 |
| **O_DIRECT, recycled file, fdatasync** | 6,611 | 15,014 | 1,661 | 1,252 |
| O_DIRECT, recycled file, O_DSYNC | 5,947 | 11,436 | 1,350 | 1,275 |

The store recycles dead segments and otherwise uses fallocate. Filling new files with zeros would
give the recycled rate, but it writes every byte twice for 11% at 90 files. O_DSYNC gains nothing
consistent, and would make unstable writes pay for a flush.

Reads go through the page cache, which all stores of a machine share. A block that fails its
checksum there is read again with O_DIRECT before it is marked as damaged.

## Results

`go test -run '^$' -bench . ./internal/ds/objectstore`; median (range) of 3 runs of about a second,
so these are not sustained rates. Each append is followed by its own `Sync`. The roofline is a bare
group commit to a fully written file, run alternately.

| Appends | Per second | CPU for each, with the kernel | Roofline |
|---|---|---|---|
| 4 KiB, 1 store, 1 writer | 4,356 (2,196-5,699) | 112 µs | 8,401 |
| 4 KiB, 1 store, 64 writers | 97,622 (61,013-130,395) | 17 µs | 150,260 |
| 4 KiB, 1 store, 1,024 writers | 163,252 (154,879-172,442) | 26 µs | 222,174 |
| 4 KiB, 90 stores, 1,200 writers | 111,788 (97,812-133,401) | 35 µs | |
| 4 KiB, 90 stores, 2,400 writers | 196,039 (178,136-200,275) | 23 µs | |
| 1,000 bytes, 1 store, 64 writers | 52,009 (46,700-83,590) | 42 µs | |
| 64 KiB, 1 store, 64 writers | 19,028 (17,973-27,279) | 55 µs | |

These runs write new files, which have 68% of the sync rate of recycled ones in the first table.

Eight streams of 1 MiB writes reach 1,035 MiB/s (707-1,325, 10 runs), alternating with fio's
O_DIRECT rate of 1,322 MiB/s (1,084-1,676).

One run each: a store with 1 million objects and a log tail of 30,000 writes opens in 0.84 s, and
its index takes 148 bytes for each one-block object. 256 digests over a 20 GiB object take 5 ms.
Creating and closing a store takes 23 ms.

By arithmetic, 100 TB of large objects need 9 bytes for each block, or about 230 GB of index, and
370,000 segments of 256 MiB. Only the segment counts stay in memory.

## Comparison with a journal and one file per object

Commit c67117a holds the alternative (`internal/ds/journalstore`) and the benchmark
(`internal/ds/storecompare`). The alternative group-commits to two zero-filled journal files, each
1/32 of the capacity. Blocks stay in memory until a checkpoint writes them in sorted runs and syncs
each file, so a file that is deleted early is never created. "Files 64K" writes appends of 64 KiB
once, with a sync of their own; "Files 1M" journals them too. It passes a model test with power cuts.
It has no digests, written ranges, scrub or tombstone expiry, and keeps all checksums in memory,
which favors it.

The load is the nightly mix on one store: 64 writers, 512 open files, one sync for each write, 64 KiB
appends in one file of eight, and deletes of random finished files. Reads are checked, and so is every
file after a reopen. The rate, CPU and bytes come from a closed loop. The p99 comes from an open loop
that follows it, at 5,000 writes/s, or 500 on the slow disk. Disk bytes omit file system metadata.
Figures are the median (range) of 3 alternating runs. The load average was 60 to 100 on 32 cores.

| Scenario | Store | Writes/s | p99, ms | CPU per write, µs | Disk bytes per byte |
|---|---|---|---|---|---|
| Plain: 512 of 2,048 MiB live, 8 s | **Log** | 32,164 (31,520-33,327) | 14 (13-74) | 65 | 1.12 |
| | Files 64K | 25,066 (19,186-26,181) | 13 (10-31) | 143 | 1.33 |
| | Files 1M (one run) | 22,949 | 14 | 206 | 2.02 |
| Nearly full: 820 of 1,024 MiB, 6 s | Log, before | 9,089 (6,693-10,022) | 63 (43-492) | 179 | 3.39 |
| | Log | 8,589 (8,294-9,660) | 63 (62-76) | 186 | 3.16 |
| | **Files 64K** | 20,684 (18,374-23,372) | 9 (8-10) | 231 | 1.38 |
| Slow: 256 of 1,024 MiB, 90 s | Log, before | 2,588 (2,529-2,648) | 194 (189-226) | 111 | 1.66 |
| | **Log** | 3,335 (3,241-3,400) | 54 (53-58) | 106 | 1.30 |
| | Files 1M | 502 (484-519) | 3,346 (2,144-4,897) | 211 | 2.00 |
| Slow: 256 of 4,096 MiB, 60 s | Log, before | 2,902 (2,883-2,989) | 351 (342-538) | 86 | 1.59 |
| | **Log** | 5,081 (4,987-5,101) | 43 (41-43) | 64 | 1.10 |
| | Files 64K | 1,075 (1,056-1,131) | 623 (595-966) | 137 | 1.22 |
| | Files 1M | 1,281 (1,262-1,287) | 270 (246-270) | 103 | 1.74 |

"Before" lacks the changes listed below. The log's 5,081/s is not sustained: that run ends before the
space runs low, so it defers cleaning. The 90 s runs write three times the capacity, and the plain
ones 1.2 times. The slow disk is a model over tmpfs, with the stores of a round running side by side:
one request at a time, 150 MiB/s, 2,000 requests/s and 4 ms for a seek. It takes files as contiguous
and their metadata as free, which also favors the alternative.

| Cold read of one of 64 files with interleaved 4 KiB appends, MiB/s | Log, before | Log | Files |
|---|---|---|---|
| Test disk, 8 MiB file | 30 (30-31) | 246 (183-251) | **951** (934-1,037) |
| Slow disk, 4 MiB file; the model ignores prefetch | | 1.7 (1.6-1.7) | **102** (100-102) |

**Decision: the log stays.** With free space it saves 1.3 times as many writes for under half the
CPU, and on a slow disk 2.6 to 6.6 times as many. One of its syncs covers 28 writes, against 5 for the
alternative, which matters when stores share a disk. The alternative clearly wins two cases: a
store with 80% live data (2.4 times the rate), and cold reads of files that were written in small
pieces (4 times, and 60 times with seeks). The second would decide the matter for rotating disks,
unless the log learns to defragment.

The comparison led to these changes:

- **Writes wait for the cleaner.** At 80% live data, 3,593 to 6,779 writes in each run got
  `ErrNoSpace` because the cleaner lagged. Now none does, at about the same rate.
- **The cleaning threshold rises gradually** from 0.4 to 0.9 as the last fifth of the space is used,
  instead of at once. Alone, it cut the open loop's disk bytes per byte from 13.4 to 8.8 (one run on
  tmpfs). With all changes, the nearly full store's figure fell from 7.2 to 4.9.
- **The cleaner pauses** for up to three quarters of the time, less as the space runs out. Each write
  and each sync had waited behind one of its 4 MiB reads. The slow rows show the gain, together with the
  previous change. The cost is later cleaning: the open loop after the 90 s runs writes 3.0 bytes per
  byte instead of 2.0.
- **A read of 32 KiB or more prefetches its extents**, which gives the 8 times in the last table. A
  cached read of such a file fell from 857 (744-1,110) to 751 (728-856) MiB/s.

## Attempts and wrong guesses

- **One tree for the index changes.** Its lock limited 1,024 writers to 46,000-52,000 appends/s.
  With 64 trees, chosen by object, the next runs gave 76,000-98,000 under a higher outside load.
- **No cache of decoded values.** The guess was that Pebble's block cache is enough. A cached 4 KiB
  read cost 45 µs of CPU, most of it in two Pebble lookups and in decoding the page. A cache of 8,192
  values, added together with the 64 trees, brought it to 25 µs.
- **Overlapping the segment switch** (commit ff1a9c0, reverted). Writing half the queue at a
  time gave 987 MiB/s, and also syncing the old segment in the background gave 985, against 1,035
  without either (medians of 10). fio with an fdatasync every 64 MiB also falls to 917-1,226 MiB/s,
  so the likely limit is the disk's cache flush. Fewer flushes for unstable streams are untried.
- **Writing the superblock last at creation.** The test that cuts the power at every sync left a
  half-created Pebble directory that could not be opened. The superblock now comes first, and marks
  the creation as incomplete.
- **Moving a block with its original checksum during cleaning.** It looks safe, because the damage
  stays detectable. But recovery would take that frame for a torn write, and drop confirmed writes
  in the same group. The cleaner verifies each block, and marks a damaged one instead of moving it.

## Limits

[store-cleaning.md](store-cleaning.md) has the later changes to cleaning and defragmentation.

- Nothing defragments an object. The cleaner moves blocks in log order.
- A write to a full store waits for the cleaning of at least one segment and a checkpoint. That took up
  to 69 ms with segments of 16 MiB, and is unmeasured with 64 or 256 MiB. Segments that are 90% live
  are never cleaned, so up to a tenth of a full store can be dead blocks.
- Damage to the very last group looks like a torn write, until a later frame attests that group.
  An idle store appends such a frame within about 400 ms. If the group is dropped, the store's
  sequence number is lower than before.
- A segment with a damaged frame header stays readable, but cannot be cleaned until the blocks of
  that frame are overwritten or deleted.
- Only damage in the parts of the index that `Open` reads makes it refuse. Other damage stops the
  store when it is first read.
- Pebble requires a panic when it cannot write its manifest.
- A cut that removes more than 16 mapped MiB takes several records, from the end of the object, and
  the last one raises the epoch. After a crash in between, the repeated fence completes the cut.
- `CapacityBytes` does not count preallocated and recycled space, at most four segments.
