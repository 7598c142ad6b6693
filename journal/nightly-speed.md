# Speed of the nightly run on one machine

## Problem

At full size (1,200 clients, 25,000 open files, 90 data servers, 60,000 writes/s of 4 KiB offered), the first complete
version saved 16,700 writes/s (10,700 to 18,100 in six runs) on an otherwise idle 32-core virtual machine.

The figures below are single 14 s runs on that kind of machine unless a count is given. The host took between 0% and
24% of the CPU time away, and equal runs differ by about 10%, so only larger differences mean anything.

## Roofline

A saved write is six TCP messages: a request and a reply for each of two mirrors and for the commit. A client writes 50
times a second over 90 connections, so almost no two messages share a system call.

| Resource | Limit | Per saved write | Allows |
|---|---|---|---|
| Loopback round trips, one in flight on each connection | 214,000/s on all 32 cores (the peers' roofline table, 64 warm connections) | 3 | 71,000/s, with nothing left for anything else |
| Disk syncs | 13,500 to 15,000/s over 90 files (`object-store.md`) | 2 writes, grouped | Any rate, but each of 91 logs syncs at most every 6 to 7 ms |
| Disk bandwidth | about 1,300 MiB/s | 8 KiB and frame headers | over 100,000/s |

So 60,000/s needs 84% of the machine for bare round trips, and a write waits for two syncs in a row, each behind a
queue of about 90. The target of 60,000/s at a p99 of 25 ms is at the edge of both limits at once. Getting well below
three round trips means leaving NFSv3 to the data servers or sharing connections between clients; both are ruled out.

## Changes

| Change | Gain | How we knew |
|---|---|---|
| One scheduling group for the whole cluster, combined log submissions, raw socket calls | 16,700 to 19,100 together; not measured apart | With `setsid`, Linux gave the MDS and all 12 workers together 1/92 of a busy machine each |
| 2 ms timer slack for the data servers | 19,100 to 27,100 | The Go monitor thread, which polls every 20 µs during a sync, was 20% of their CPU time |
| No `select` on the term's context while waiting for a commit | 27,100 to 34,000 | An execution trace showed all 32 threads "running" on 3 cores of CPU time: they slept on one channel's runtime lock |
| Pacing of small syncs, and one thread for each data server | 35,700 to 39,400; p99 at 30,000/s from 3,047 to 139 ms; at 15,000/s from 178 to 74 ms | Even at 15,000/s the disk was saturated with 57,000 small operations a second |
| 2 threads for each worker and 6 to 8 for the MDS | 31,400 to 35,300, under 13% to 16% stolen time; MDS CPU from 4.5 to 3.7 cores | Both used half their peak CPU at a quarter of the load |

Later changes to the MDS are in `metadata-speed.md`.

## Wrong guesses and failures

- **The commit queue's mutex.** Goroutine dumps showed thousands waiting on it, and earlier on the clock's mutex. Both
  were symptoms: the holders were not being scheduled. Combining the waiters gave no gain that we could measure. It stays
  because it bounds the cost of a convoy.
- **Lower priority for the data servers**, so that they batch more: 27,600 against 27,100.
- **`GOGC=400` everywhere:** 28,300 against 27,100.
- **A fixed pause between syncs** of 6 or 12 ms did not raise the maximum (30,600 and 35,900 against 34,000). At
  30,000/s a pause of 8 ms halved the p99, from 128 to 68 ms. A fixed pause would hurt a dedicated disk, so the pacer
  acts only on congestion.
- **tmpfs instead of the disk** gave 37,400, which shows that the CPU, not the disk, limits the maximum.
- Profiles taken beside other jobs pointed at the wrong process three times. The execution trace was the first tool
  that separated waiting for a lock from waiting for a core.

## Fewer wake-ups

After those changes a saved write cost about 500 µs of CPU time, and the profiles were flat. A data server spent 160 µs
on a write that takes 17 µs in the store's own benchmark. The difference is cold caches and wake-ups: 90 processes each
woke for every request, 130,000 to 140,000 times a second in total.

Each row is one 12 s run that offers 60,000/s. Stolen time moves a run by more than most changes do, so rows are
comparable only at similar steal. Runs with more than 4 stolen cores are left out.

| Variant | Saved/s | p99, s | Data server cores, context switches/s | Stolen cores |
|---|---|---|---|---|
| Before; 5 runs | 49,700 to 53,700 | 4.7 to 6.5 | 11.0 to 11.2, 139,000 | 0 to 0.5 |
| Huge pages for all heaps | 51,400 | 6.0 | 11.3, 143,000 | 0.2 |
| One early stack growth for each request | 50,300 | 6.3 | 11.0, 137,000 | 0.5 |
| Both | 53,900 | 4.5 | 10.8, 141,000 | 0.1 |
| Neither, but no socket polling during a sync and its pause (raw system calls) | 55,700 | 3.6 | 9.2, 55,000 | 0.1 |
| All three | 58,700 | 0.5 | 8.8, 57,000 | 0 |
| Both, with heap headroom and preallocation in two steps; 2 runs | 53,400 and 54,900 | 5.6 and 4.4 | 11.1, 136,000 | 0.2 and 0.7 |
| The same, and no polling during the pause only | 53,000 | 5.4 | 9.7, 95,000 | 1.2 |
| **The same, with 5 ms of timer slack**; 2 runs | 59,400 and 56,100 | 0.9 and 3.2 | 8.1 and 8.7, 42,000 | 0.1 and 1.4 |

Huge pages and stack growth are within the noise alone. They stay because the user-mode time of the data servers
fell from 5.1 to 4.4 cores with both. Preallocation in two steps keeps a file's extents in its inode; its gain was not
isolated either.

- **Raw system calls for the write and the sync** gave the first clear gain, but a hung
  disk would then stop the whole process, probes included. The timer slack gives the same batching with a bound: the
  runtime's monitor thread takes the processor away from a sync that outlasts it.
- **The first version of that collapsed to 23,000/s** with idle cores. A request that was ready ran, woke the log's
  goroutine, and got a sync of its own while the other ready requests waited: 3 writes for each sync, at the disk's
  limit of 55,000 operations a second. The log now yields until its group stops growing.
- **A fixed period of 8 ms** between syncs was no better than the pacer.

The batching applies to a data server with one thread, as in a local cluster with more servers than cores. A server
with its own cores is not short of them.

## What is left

At 59,000/s the clients use 10 cores, the data servers 8, the MDS 5, and the kernel's interrupt work about 3.5. Socket
calls are 40% of the clients' time. The p99 is 40 ms at 15,000/s, 61 ms at 30,000/s and about 80 ms at 45,000/s. Even at
15,000/s the 91 logs put 39,000 operations a second on a disk that takes 55,000, and a write waits for the slower of two
data syncs and then for the MDS's. A p99 of 25 ms at 60,000/s needs more disks and more cores.

Not built: io_uring, which this kernel has turned off; zero-filled segments, which double the bytes on a disk whose
sustained bandwidth is the limit (below); and one goroutine for both mirrors' writes, worth about 3% of the clients' time.

## Alternating comparison with the baseline

The command and the machine are in [baseline.md](baseline.md). The runs are in order. Stolen time covers the load, and
was unusually high and falling, which favors the later run of each pair.

| Version | Saved writes/s | p50 | p99 | Longest stall | Reclaim | Stolen | Checks |
|---|---|---|---|---|---|---|---|
| `baseline` | No report | | | | | 48% | Failed: the overload delayed the kill past the end of the load |
| 4d14f63 | 26,842 | 3.9 s | 17.3 s | 19.2 s | 0.84 s | 41% | Passed |
| `baseline` | 7,848 | 10.1 s | 22.0 s | 23.8 s | 2.52 s | 37% | Failed: 60 repair-order violations and 2 accounting errors, with the kill at 19.99 s |
| 4d14f63 | 39,842 | 1.6 s | 15.1 s | 17.0 s | 0.62 s | 30% | Passed |
| `baseline` | 9,781 | 8.9 s | 20.2 s | 22.0 s | 2.74 s | 24% | Failed: 64 repairs without a cause |
| 4d14f63 | 49,306 | 0.4 s | 10.9 s | 13.4 s | 0.49 s | 19% | Passed |

The two complete pairs differ by factors of 5.1 and 5.0. Against the median of `baseline` on a quieter host, 12,365/s,
the median is 3.2 times as high. Both versions are overloaded, so the latencies measure the backlog. No run that
reached its check had a wrong byte or an error. The failed checks of `baseline` were not analyzed.

## Sustained load

Wrong guess: that 75% of the 20 s maximum would hold. At commit 11e8994, a 5-minute run at 34,000/s fell 12 s behind.

A 100 s run that offered 60,000/s then alternated between 70,000/s and 30,000/s. Samples of the disk showed two causes.

- **The cleaner.** All 90 stores reach the cleaning threshold together, and read up to 1 GB/s. It locked the object and
  searched the index for each of a segment's 16,000 records. It now looks up each page once. It also waits until a
  segment is 10% live instead of 40% while the disk has room, which by arithmetic rewrites 0.11 bytes for each byte
  freed instead of 0.67. The two gains were not measured apart.
- **The disk itself.** In the deepest dips nothing was read or discarded, and yet a write took 8 to 20 ms instead of 1, at
  310 to 380 MiB/s. fio alone shows the same (90 jobs, 64 KiB direct writes with `fdatasync`, 80 s): 750 to 1,400 MiB/s
  in bursts, 335 to 440 MiB/s for the other 60% of the time, and 556 MiB/s on average.

A saved write puts about 10 KiB on the disk. So the average allows 57,000/s with no cleaning at all, and the slow
periods allow 34,000 to 45,000/s. **60,000/s cannot be sustained on this disk.** With the changes above, 36,000/s held for
250 s: p50 28 ms, p99 319 ms, longest write 4.1 s, no wrong byte. The stores wrote 340 to 420 MiB/s and read up to 680.
