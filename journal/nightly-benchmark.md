# The nightly benchmark

## Problem

The benchmark is both the speed figure and the proof of the repair order. It must not hide waits, must be cheap enough
to share a machine with 90 data servers, and must not believe the metadata server (MDS).

## Decisions

- **One Poisson schedule and one goroutine per open file.** A dispatcher per client needs a queue per file, because
  the expected content is only defined if a file's writes do not overlap. With a schedule per file, the queue is
  implicit: a late operation has a scheduled time in the past. The cost is 25,000 sleeping goroutines, and a Go timer
  delay in each latency.
- **Operations still queued at the end count.** In the first full-size run, 521,324 operations never started and
  58,410 writes were saved. Without the former, the quantiles would describe a tenth of the load.
- **Worker processes over `net/rpc` on pipes.** 1,200 clients times 90 servers exceed one process's descriptors. Pipes
  need no port and no key, and their end stops an orphaned worker.
- **Faulty clients live in the coordinator.** They are few, and their steps interleave with kills and operator calls.
  They are extra clients, so their injected waits never enter the stall.
- **Accounting uses ranges.** A client cannot know whether a grant or a return that was in flight at the crash became
  durable. In the overloaded full-size run the range for reclaimed intents was 22,379 to 23,722, and the MDS counted
  23,121. In the demonstration it was one value. The fences in the data servers' logs give the per-file verdict.
- **Any repair without an observed cause fails the run**, not only that of a reclaimed file. A needless repair of a
  closed file is over-repair too.

## Wrong guesses

- At first each open file deleted its own predecessor. Rarely written files never finished twice, so an overloaded
  12 s run had 901 creates/s and 93 deletes/s. With two retained files per client, an 8 s run had 852 and 552; the rest
  is those retained files.
- The demonstration's grace period cannot be very short. The lease defaults to the grace period, and the stale
  reporters are disconnected for the recall timeout plus the move, 7 s. It is 15 s.

## First figures

All are from a 32-core machine that other jobs kept at a load average of 13 to 86, so they are not the system's limit.
The full size is 1,200 clients, 25,000 open files and 90 data servers, with 60,000 writes/s of 4 KiB offered.

| Run | Saved writes/s | p99 | Longest stall | Checks |
|---|---|---|---|---|
| Demonstration, 1,000 writes/s | 999 | 6.5 ms | 87 ms | Passed |
| Full size, MDS restart, 10 s | 5,841 | 11.3 s | 12.3 s | Passed; 143 interrupted creates |
| Full size, no fault, 12 s | 7,154 | 13.1 s | 14.4 s | Passed |
| Full size, no fault, 8 s | 8,787 | 8.3 s | 9.5 s | Passed |
| The same after the clock change below | 7,957 | 8.5 s | 9.9 s | Passed |

In the 12 s run the data servers used 11.1 cores, the workers 3.6 and the MDS 1.3.

A goroutine dump of the MDS showed over 2,400 requests queued on the mutex that raises the timestamp limit every
100 ms, while a data server's dump showed idle connections. A contended Go mutex is handed to one waiter at a time,
and on a busy machine each handoff waits for a core. The clock now raises its limit early and wakes all waiters at
once. That gave no measurable gain: the machine was busier, and the next dump had 1,434 requests queued on the mutex
of the metadata store's commit queue instead.
