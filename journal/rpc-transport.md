# RPC transport

## Problem

One machine holds about 108,000 mostly idle connections and carries 200,000 calls per second. Both ends of a connection call and serve. A call to a hung data server must be cancellable, after which its buffer is reused.

## Design

- **Reading.** One goroutine with a 1 KiB buffer. A pooled 32 KiB buffer is held only during a burst. Large bodies bypass both.
- **Writing.** No permanent goroutine. The sender attempts one non-blocking `writev`; a temporary goroutine writes any remainder.
- **Cancellation without a copy.** Each non-blocking system call runs under a mutex, and waiting for the socket happens outside it. A cancelling caller takes the mutex and removes its message, or copies the unsent remainder. Payloads are received the same way. Interrupting a blocked write with a deadline was rejected because it corrupts a TLS connection.
- **Backpressure.** At the in-flight limit, reading stops, except while this end awaits replies: a handler may be waiting for a callback reply that is behind further calls. Those calls enter a bounded backlog. If it stays full for 10 s, the connection ends.

## Measurements

`BenchmarkCall`, both ends in one process over loopback, closed-loop, on a shared 32-core virtual machine with a load average of 1 to 27. Figures are CPU µs per call for both ends, as the range of three alternating runs. Arguments and results are 128 bytes unless stated.

With one call in flight on each of 256 connections, system calls take 53% of the profile and `writev` alone 37%, about 9 µs each. The number of writes is therefore what matters.

### Coalescing

The first design (427d529) combined only messages that arrived during a write. Wrong guess: that this suffices. With few threads, few other senders run during a write. The chosen design yields once before the flush if at least five calls are in flight.

| Workload | 2 threads, first | 2 threads, chosen | 8 threads, first | 8 threads, chosen |
|---|---|---|---|---|
| 1 connection, 64 callers | 24–27 | 9–14 | 29–34 | 33–36 |
| 8 connections, 256 callers | 22–31 | 15–16 | 33–40 | 31–35 |
| 256 connections, 256 callers | 50–58 | 47–54 | 52–58 | 52–55 |
| 1 connection, 64 callers, 4 KiB arguments | 30–35 | 14–16 | 58–64 | 47–55 |
| 1 connection, 64 callers, 4 KiB results | 31–37 | 17–20 | 66–77 | 45–61 |

The third row never yields, so its difference is noise. The cost is in the first row at 8 threads, where wall time per call rose from 6.6–8.6 µs to 8.1–10.0 µs.

Rejected, at 8 threads:

- Always passing the write to another goroutine raises the latency of a lone call from 72–85 µs to 92–120 µs.
- Passing it on only when busy, without yielding, costs 39–44 µs on 8 connections, against 33–41 µs for the first design.

### Handler goroutines

Wrong guess: reusing goroutines (a95db37) saves the cost of growing a stack for each call. With a handler that uses 12 KiB of stack, 4 threads and `GODEBUG=adaptivestackstart=0`:

| Workload | Pool | New goroutine per call (chosen) |
|---|---|---|
| 1 connection, 64 callers | 25–27 | 23–27 |
| 8 connections, 256 callers | 26–30 | 22–27 |
| 256 connections, 256 callers | 49–54 | 47–52 |

### Bulk data and memory

With the pool, 8 threads and 4 connections, a call with 1 MiB of arguments takes 116–138 µs of wall time and one with a 1 MiB result 118–173 µs. An idle connection retains 5.3 KB of heap and stack per end (`BenchmarkIdleConnection`), excluding kernel memory.

## Remaining headroom

With one call in flight per connection, 200,000 calls per second need about 10 cores for both ends together. Each message costs a write, a read, and a read that returns EAGAIN before the goroutine parks. The last cannot simply be skipped after a short read, because an edge-triggered poller reports data and a following FIN as one event.

[run-to-completion.md](run-to-completion.md) removes that read.
