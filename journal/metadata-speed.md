# CPU cost of the metadata server

## Problem

Under the nightly load the MDS used 4.4 of 32 cores. The aims were to halve that, and to reach
300,000 durable commits/s and 100,000 durable creates/s on 8 cores over sockets. The sections are in
the order of the work; [Creates](#creates) has the latest rates.

Every figure is a **single run** on a shared virtual machine with a load average of 60 to 150, with
raised priority, ext4 and fsync. Differences below about 10% are within the noise.

## Nightly load

`mirrorfs bench nightly --clients 1200 --open-files 25000 --data-servers 90 --faults none --rate 30000 --duration 9s --pprof`.
Cores are the CPU time of the MDS process during a 5 s profile.

| Version | MDS cores | p50 | p99 | Peak memory |
|---|---|---|---|---|
| Before | 4.37 | 31 ms | 227 ms | 410 MiB |
| Changes 1 to 3 | 3.99 | 27 ms | 121 ms | 774 MiB |
| **Changes 1 to 5 (chosen)** | 4.08 | 20 ms | 65 ms | 733 MiB |
| The same with `GOMAXPROCS=8` for the MDS | 3.13 | 53 ms | 397 ms | 826 MiB |
| The same with apply rounds of 40 ms | 4.21 | 28 ms | 120 ms | 749 MiB |

The changes were not timed one by one. The share of the profile that each addresses:

| Change | Functions | Before | After 1 to 5 |
|---|---|---|---|
| 1. 512 MiB of heap between collections | GC workers and assists | 10.4% | 1.8% |
| 2. Replies from commit callbacks; one early stack growth | `newstack` | 7.5% | 2.4% |
| 3. Cache of directory entries | `readBucket` | 5.0% | 3.5% |
| 4. Pooled compounds; inode reads without list changes | `GetInode` | 3.6% | 2.4% |
| 5. Verifications start at multiples of 250 ms | `sendFences` and TLS writes | 4.6% | 2.2% |

Wrong guess: that these savings add up. The scheduler grew from 6.0% to 14.7%, and system calls from
16.5% to 21.0%. The probable cause is that 32 threads with less work sleep and wake more often.

- **8 threads** cut the scheduler to 2.7% and the CPU time by 23%, but that run had the worst
  latency. Fewer threads probably get a smaller share of an overloaded machine. It is not the default.
- **Apply rounds of 40 ms** instead of 4 ms (commit "Apply log entries in rounds of 40 ms or 256 KiB")
  were to insert fewer versions of hot keys. Applying took 4.6% instead of 5.1%, so they were reverted.
- **Larger commit groups** were not tried: the Raft loop takes under 1%.

The remaining profile is flat. Much of it is the first access to a map entry or a session, which
suggests cache misses on cores that 90 other processes share.

## MDS alone

`taskset -c 8-31 go test -run xxx -bench NAME -benchtime COUNTx ./test/mdsload`. The MDS is a process on
cores 0 to 7, which other programs also used. Each of 1,200 sessions has one compound in flight. A
commit is PUTFH, LAYOUTCOMMIT and GETATTR, on 25,200 files. A create is PUTFH, OPEN and CLOSE, without a layout.

| Operation | For each compound | Count | Per second | MDS CPU for each |
|---|---|---|---|---|
| Commit | 16 | 2,000,000 | 469,000 | 15 µs |
| Create | 1 | 400,000; 500,000 (profiled) | 76,100; 57,600 | 97 µs; 129 µs |
| Create, with apply rounds of 40 ms | 4 | 500,000 | 76,800 | 93 µs |

Creates are CPU-bound. Socket calls take 17%, the Pebble lookup that proves a name absent 16%, and
applying, flushing and compacting 13%.

## Creates

The command is that of the previous section, with the load generator on cores 8 to 19. Identical runs
differed by up to 15%, so the profile is the better evidence for the small changes.

| Change | Evidence | Creates/s; CPU for each |
|---|---|---|
| Before | | 63,000 to 73,400; 101 to 118 µs |
| Name filter, and huge pages for the heap | `readBucket` fell from 17.9% to under 2% of the profile | 74,900 to 79,500; 84 to 89 µs |
| Stack of 8 KiB instead of 16 KiB | `newstack` was 5.2% | 84,900 against 76,300; 77 against 83 µs |
| File count in the commit queue | Handlers were blocked for 4.4 s instead of 67 s in a trace of 0.6 s | 83,900 against 75,400; 82 against 87 µs |
| Fewer collections in the load generator | The MDS used 7.2 of its 8 cores instead of 6.9 | 94,600; 76 µs |

Three alternating runs in a slower period of the machine, median (range). "After" also has the changes
that the transport received meanwhile.

| Load | Before | After |
|---|---|---|
| Creates/s | 54,935 (53,739 to 55,067) | 73,116 (69,040 to 78,259) |
| CPU for each create, µs | 129 (128 to 132) | 87 (85 to 90) |
| Unbatched commits/s | 112,243 (103,375 to 117,227) | 111,311 (102,793 to 118,115) |
| CPU for each unbatched commit, µs | 61 (58 to 63) | 54 (52 to 57) |

In a quieter period the final version gave 90,310 and 95,261 creates/s, at 80 and 75 µs. No run with one
create in each compound reached 100,000/s. Single runs gave 174,000 creates/s with 4 in
each compound, and 406,000 commits/s with 16.

- **Name filter.** One Bloom filter of 16 MiB serves all directories, so nothing is resized and memory
  is fixed. A new directory is covered at once. An old one is scanned when its misses have cost as much
  as the scan, unless it has more than 131,072 entries. A filter for each cached directory was rejected
  on paper, because it needs a memory limit of its own.
- **File count.** Wrong guess: that 32 counters make their locks harmless. Each was held across
  `Submit`, so one wait there stopped every later create on that counter. The CPU profile showed only
  2%; the execution trace showed the convoy.
- **First layout.** The read of the absent mirror record was 8% to 9% of the profile when the Go client
  created files. The inode cache now remembers that a file is new. This was not timed alone.
- **What remains:** system calls 25%, the memtable 11%, flushes and compactions 7%, allocation 8%.
  Profile-guided optimization was not tried, because it compiles every package a second time.

An unbatched commit compound spends 35% of its time in system calls and 28% in `executeCompound`,
where no function has more than 4%. Most of that is the first access to the session, the inode and the
file's entry.

## One commit

Medians of 1,000 commits of one client (`Latency/commit`), from timestamps in a temporary build:

| Stage | µs |
|---|---|
| Client, both socket reads and their wake-ups | 185 |
| Execution, including the wake-up of the Raft goroutine | 40 |
| Proposal, and hand-off to the log writer | 27 |
| `pwrite` | 27 |
| `fdatasync`: one disk write and one flush | 285 |
| Hand-off to the Raft goroutine, and commit | 31 |
| Hand-off to the callback goroutine | 5 |
| Reply | 55 |

- The first segment was not zero-filled, so the sync of a new cluster's first 1,024 commits took 572 µs.
  It is now filled like the others.
- One member now writes the log on the Raft goroutine, which leaves three hand-offs of five. With 16
  clients (`Latency/lookups-and-create`), three alternating runs gave 7,513, 6,962 and 6,785 creates/s
  against 6,248, 5,844 and 4,967. With one client the gain was below the noise: 1.07 to 1.20 ms against
  0.99 to 1.26 ms, while another job used the disk.
- Direct I/O was not adopted. In a separate program, write and sync took 186 and 213 µs instead of 216
  and 254 µs, and `O_DSYNC` gained no more, because the disk has no FUA. But a restart and a lagging
  follower would then read the log from the disk instead of the page cache.

## Forty million files

[scaling.md](earlier-figures.md#large-namespace) has the figures. A temporary benchmark resolved the
same paths inside one process, on 16 threads.

| Version | CPU for each path, 1 million files | 40 million files |
|---|---|---|
| Directories read under the cache's shard mutex | 19 to 22 µs | 37 to 43 µs |
| **Immutable copies of directories, read without a lock** | 8 to 10 µs | 35 to 44 µs |
| The same without cgo, as in a release | | 37 to 39 µs |
| The same with a block cache of 256 MiB instead of 768 MiB | | 45 to 59 µs, and three times the wall time |

The first figure was measured without huge pages and the others with them.

**Level 0.** On a freshly loaded tree, Pebble reads took 60% of the MDS's time in the lookup phase, and
nearly half of that only opened table iterators. Level 0 had 33 sublevels afterwards. Each compaction of
it rewrote a base level of 256 MiB, and every flushed table spans all keys, so a read probes every
sublevel. With a base level of 64 MiB, and after the pending compactions, lookups rose from between 55,000 and
80,000/s to 102,000/s. Those two effects were not separated.

**Restart.** Without cgo the block cache is in the Go heap, of which only 1 GiB had huge pages. With
3 GiB, the stall after SIGKILL was 353 ms instead of 868 ms, in one run of each.

Wrong guess: that the gap comes from cold caches. Under Zipf's law, many requests name a file for the
first time. Simulated miss rates of the entry cache, in the fourth million of lookups:

| Entry cache | 1 million files | 40 million files |
|---|---|---|
| 262,144 slots, as before | 20% | 41% |
| **524,288 slots** | 15% | 36% |
| 1,048,576 slots with a second chance | 11% | 31% |
| 67 million slots | 8% | 27% |

A miss reads the entry and the inode from Pebble. At 1 million files their blocks are cached. At 40
million each read copies a block from the page cache, decompresses it and evicts another block under the
write lock of a cache shard, for which the readers of index blocks wait. Pebble has no read that bypasses
its cache. Storing the inode with its entry would halve the reads, but a filehandle would then need a
second index; that was not built.

