# Latency and capacity of the nightly run on one machine

## Problem

At 60,000/s the p99 was 100 to 230 ms, although 30% of the CPU time was idle. Timers in the client showed a mean of 18 ms
for the slower mirror's WRITE and 8 ms for the commit. A client's busiest file gets 27% of its writes, in sequence, so
that time also decides the queueing and the highest rate. With 6,000 clients the load fell behind before any fault.

## One interval for all stores

Each store paused by comparing its last sync with its own fastest one. The timer slack added up to 5 ms. With an exact and
equal interval, the disk did 30% more writes in half the time for each. The probable causes are unequal estimates
and wake-ups that the slack aligned; they were not separated.

Single runs of 10 s at 60,000/s, without the final check. Runs with over 2% of stolen time are omitted; their p99 was 102 to 369 ms.

| Variant | WRITE, ms | p99, ms | DS, µs | MDS, µs | Clients, µs |
|---|---|---|---|---|---|
| Before; 8 MDS threads | 18.0 | 98 | 119 | 91 | 163 |
| MDS connections in event loops, at both ends | 17.6 | 90 | 121 | 87 | 161 |
| 24 workers with one thread instead of 12 with two | 17.6 | 119 | 125 | 92 | 157 |
| No slack; the log releases its processor before the sync (`entersyscallblock`) | 68 | 5,308 | 316 | 71 | 135 |
| Interval of 6 ms | 10.5 | 110 | 147 | 89 | 159 |
| Interval of 9 ms, two runs | 10.9, 10.6 | 94, 76 | 134, 131 | 94, 93 | 169, 168 |
| The same with 32 MDS threads | 12.8 | 106 | 131 | 123 | 153 |
| The same with 16, and without the client's pacing | 11.5 | 59 | 130 | 108 | 163 |
| 7.5 ms, 16 threads | 9.6 | 56 | 135 | 107 | 160 |
| 7.5 ms, 7 threads, each role pinned to its own cores | 9.2 | 68 | 136 | 93 | 162 |

These variants were edits of a few lines, and were not committed. At 90,000/s a commit took 33 ms with 8 MDS threads and no
pacing, and 15 ms with 12 threads and pacing.

The result is 8 ms and 12 threads (a2fe8d5, 69becec, 0b03818). Three alternating pairs of full 20 s runs, which include the next section's change:

| | p50, ms | p99, ms | DS, µs | MDS, µs | All processes, µs |
|---|---|---|---|---|---|
| Before | 34, 32, 29 | 205, 126, 100 | 130, 123, 123 | 91, 93, 94 | 385, 376, 379 |
| After | 22, 16, 18 | 90, 57, 73 | 140, 136, 139 | 104, 105, 105 | 404, 405, 408 |

**The lower latency costs 26 µs of CPU time**, and did not raise the rate at 85,000/s offered: 78,220 before, 78,461 after. A deployed
server keeps the adaptive pause, because separate machines were not compared without it.

## A hash table beside the index's B-tree

In two alternating pairs of profiles, 3c6acc6 cut the inline write from 11.8% and 11.5% of a data server to 8.0% and 8.6%.
The periodic scans rose from 1.3% to 2.0%. That is about 3 µs, which the totals cannot resolve.

## 6,000 clients

30 data servers did not count as too many for 32 cores, so they had two threads and no slack. The runtime's monitor
thread took 31% of them in a smaller run. Single runs of 10 or 11 s at 30,000/s, without a fault:

| Variant | Saved/s | p50, ms | DS, µs | MDS, µs | Clients, µs |
|---|---|---|---|---|---|
| Before (20 s with a restart; stall 20 s; 13% stolen) | 16,997 | 2,818 | 501 | 275 | 563 |
| `entersyscallblock` | 22,421 | 1,008 | 442 | 269 | 491 |
| Instead one DS thread, the slack, and 8 MDS threads | 27,036 | 328 | 208 | 221 | 483 |
| Also one thread and a smaller heap for each worker | 29,559 | 116 | 196 | 232 | 339 |
| **The usual heap, 12 MDS threads, an interval of 7.5 ms** | 29,640 | 16 | 177 | 281 | 325 |
| An interval of 2.5 ms (20 s with a restart; stall 9.7 s) | 27,473 | 291 | 271 | 264 | 366 |

The final stalls were 3.8, 8.2 and 9.8 s. Each write costs twice as much as with 1,200 clients: fewer messages share a wake-up, and
the same limit on live data makes files a fifth as long. One experimental run, with 16% of stolen time and a backlog of 15 s,
failed a check. Its reason was not saved. The five other runs with a restart passed.

## Roofline

- **CPU time.** Half of the samples of clients and data servers, and a third of the MDS's, are in the kernel: about 185 µs for each write. A write
  takes 9.4 TCP segments and 2.7 context switches. A total of 200 µs would leave 15 for all Go code.
- **Rate.** Under overload a write costs 280 to 310 µs, so 32 busy cores allow about 105,000/s. This kernel left 16% idle beside
  runnable threads, and the best seconds reached 91,000/s. Pinning each role left 11% idle and raised a 10 s run from 81,239 to
  91,243/s. It was not kept, because the partition suits only this machine and load.
- **p99.** A queueing model of the workload with constant times gives 73 ms for a WRITE of 18 ms and a commit of 8, and 36 ms for 10 and 6.
  The best seconds have 35 to 40 ms. One run with `GOGC=off` had 55 ms, so collections are not the whole remainder.

## Wrong guesses

- That the monitor thread is all that the slack saves. Without the slack a server wakes for each request, which costs more.
- That the disk ended the runs at 85,000/s, whose last 2 s fall to half the rate. All 90 stores reach their first checkpoint after
  32,768 writes each, which is then. At 50,000/s the p99 rises from 40 to 160 ms near the corresponding second. This is not confirmed by a profile.

## Next steps

1. Give each store's first checkpoint a different length, and profile it.
2. Compare separate machines with `--sync-interval 1us`, and delete the adaptive pause if it gains nothing there.
3. Pebble takes 12% to 14% of the MDS, and removals 5% with 6,000 clients. Store less for each file.
4. Measure `--faults ds-kill` again. At 4d14f63 and 55,000/s, its longest wait was 0.72 s.
