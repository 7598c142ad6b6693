# A saved write without goroutine handoffs in the client

## Problem

One `WriteAt` and `Sync` started three goroutines, one for each mirror and one for the batch of commits. Each reply woke
one of them, and every change of the file woke the caller. The nightly load cost its client processes 183 µs and about
37 allocations for each saved write. The goal was 60 µs. **It was missed: the result is 161 µs.**

## Design

`Sync` sends both WRITEs itself. The last reply sends the LAYOUTCOMMIT, and the reply to that wakes the caller, which is
the only handoff. A goroutine takes over whatever must wait: a dial, a short write, an outage or a retry. A write above
64 KiB keeps one for each mirror, so that its copies into the sockets run in parallel. That limit was not tuned.

- A task is submitted under the mutex of its file, which building the compound takes again. `DeferTasks` and
  `SendDeferredTasks` let the completion send it after the unlock. Every other caller still gets a goroutine.
- No write watches a context. The two functions that cancel a layout with writes in flight cancel its calls.

## Results

One idle machine with 32 cores, three alternating runs of
`mirrorfs bench nightly --clients 1200 --open-files 25000 --data-servers 90 --duration 13s --faults none`: 60,000 writes/s
of 4 KiB, one commit each. The CPU time is that of the worker processes from second 4 to 12. It includes the generator
and the load's creates, renames, deletes and reads. The baseline, af25c1b, already has event loops for data connections.

| Cumulative change | User µs | Kernel µs | Median of the sum | p99, ms | Allocations |
|---|---|---|---|---|---|
| Baseline | 101, 106, 105 | 84, 75, 78 | 183 | 1,802, 148, 118 | 37 |
| WRITEs without goroutines | 89, 93, 91 | 78, 80, 81 | 172 | 164, 121, 103 | 23 |
| Batches from callbacks | 85, 85, 82 | 81, 84, 83 | 166 | 128, 108, 95 | 15 |
| One wake-up; reused result storage | 78, 83, 77 | 83, 83, 83 | 161 | 113, 143, 94 | 11 |

The host withheld CPU time during the first run of the first two rows. The allocations are from a run of 240 clients on a
busy machine, where CPU times varied too much to compare (135 to 218 µs for one build).

## Roofline

**Wrong guess: the handoffs are most of the cost.** They were an eighth. The kernel's 83 µs did not fall, and exceed the
goal by themselves. In a profile with 240 clients, sends take 39% of all CPU time, reads 8%, the scheduler 8%, allocation
5% and generating the data 1%. The workload prescribes three sends, and on loopback each also runs the receiver's TCP
input. The rest is flat: no function of this project has 1% of its own. Cache misses are the likely cause, with 25,000
files and 108,000 connections, but they were not counted. Separate machines were not measured.

## Pacing stays

Its gain was measured on separate machines ([scale-run.md](scale-run.md)): a stall of 0.7 to 1.0 s against 1.75 s. Three
pairs of runs with 240 clients on a busy machine showed no consistent difference without it, which is no evidence against
that. Its hold now uses one reusable timer instead of a goroutine.

## Next steps

- Repeat the comparison of pacing on separate machines, now that the MDS is cheaper.
- Read the MDS connection in an event loop. That saves a read that finds nothing, if a process has many clients.
- Each WRITE reply allocates its optional attributes, and each commit its new size. Creates, renames, deletes and reads
  still use blocking calls.
