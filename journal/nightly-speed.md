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

## What is left

At the maximum, the data servers use 10 to 11 cores, the clients 8 to 9, the MDS 4, and the kernel's interrupt work 3.
The profiles are flat: socket calls and thread wake-ups are about half, and no function of ours exceeds 5%. Untried:
io_uring for sockets and syncs, which would remove the wake-ups; zero-filled log segments, which would turn three disk
operations for each sync into two; and sending both mirrors' writes from one goroutine.

## Alternating comparison with the baseline

The command and the machine are in [baseline.md](baseline.md). The runs are in order. All check counters were 0.

| Version | Saved writes/s | p50 | p99 | Longest stall | Reclaim | Stolen | Cores: data servers, clients, MDS |
|---|---|---|---|---|---|---|---|
| `baseline` | 10,117 | 8.5 s | 19.7 s | 21.5 s | 3.28 s | 20% | 14.3, 6.0, 2.1 |
| 11e8994 | 45,564 | 0.8 s | 13.0 s | 15.7 s | 0.66 s | 9% | 10.5, 9.0, 3.8 |
| `baseline` | 13,112 | 7.3 s | 18.9 s | 20.6 s | 2.55 s | 11% | 14.0, 5.7, 1.9 |
| 11e8994 | 48,252 | 0.5 s | 11.7 s | 14.1 s | 0.49 s | 4% | 10.9, 9.5, 4.3 |
| `baseline` | 12,365 | 7.7 s | 19.7 s | 21.7 s | 3.31 s | 7% | 14.4, 5.5, 1.8 |
| 11e8994 | 32,548 | 3.3 s | 16.5 s | 18.6 s | 0.95 s | 29% | 9.1, 7.5, 2.9 |

The medians differ by a factor of 3.7. Both versions are overloaded, so the latencies measure the backlog.

## Below saturation

Commit 11e8994 at 23,000 writes/s, half of its median maximum. All check counters were 0.

| Fault | Longest wait, ms | Details |
|---|---|---|
| `mds-restart` | 1,257, 1,195, 1,113 | Reclaim in 498, 540 and 445 ms |
| `mds-restart`, 3 members | 2,012 | Reclaim in 652 ms; the members used 6.2 cores instead of 3.1 |
| `ds-kill` | 473, 404 | Other files' p99 before, during and after the repair: 79, 180, 124 ms and 54, 119, 77 ms |

Half the rate still takes 19 cores in processes, against 23 to 25 at the maximum.

## Sustained load

Wrong guess: that 75% of the 20 s maximum would hold. In one 5-minute run at 34,000/s without faults, the longest write
took 12.4 s. In the last seconds the cluster saved 42,500 to 44,900/s, so it was working off a backlog. Disk use
peaked at 43 GiB of about 92, of which about 13 were in use before. The time limit of the measuring script ended the run during
the final check, so there is no mean rate, no p99 and no verdict on the bytes. The cause of the backlog is unknown;
segment cleaning and compaction are the first suspects. No 10-minute run was made on one machine.
