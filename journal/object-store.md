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

The other candidate, a journal in front of one file for each object, has not been built.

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
- `CapacityBytes` does not count preallocated and recycled space, at most six segments.
