# Requests that run to completion

## Problem

A saved write cost 425 µs of CPU time, 164 of them on its two data servers. Each WRITE woke the connection's goroutine,
started a handler, grew that stack, and woke it again after the sync. A skeleton with epoll loops suggested that the
loops were the main gain.

## Design

- **Inline handlers** may decline. The blocking handler stays complete, and the inline one takes only the case that
  succeeds without a wait. `Store.TryWrite` tries each lock, and needs the entry and the page in memory.
- **`StartCall`** has a completion and caller-owned state. `Call` is built on it.
- **The log calls its waiters.** A batch of at most 64 blocks replies from the log's goroutine, a larger one from a new one.
- **An event loop borrows a connection** from its goroutine, which stays parked, and returns it for anything that may wait.
  So fragments, memory limits and streams exist once, as blocking code. A second, resumable parser would save only
  the idle stacks, whose collection was below 1% of the profiles.
- **A socket leaves the runtime's poller** by `dup` and `close`. That changes its owner, so only the default dialer and the
  DS do it. MDS connections are few and busy, and keep their own reading goroutine, like TLS and multiplexed streams.

## Each change's gain

`bench nightly` with 1,200 clients, 25,000 files, 90 DS and 60,000 writes/s of 4 KiB, one commit each, for 7 s on an idle
32-core virtual machine. Variants of b2ab2e1 ran in turn, three times. CPU is µs for each offered write, from
`schedstat` in seconds 3 to 6. The client did not use `StartCall` yet. No run had an error or a wrong byte.

| Variant | Both DS | Clients | MDS | p50, ms | p99, ms |
|---|---|---|---|---|---|
| No inline write, no loop | 171, 165, 159 | 177, 164, 168 | 80, 86, 88 | 111, 70, 41 | 1,475, 672, 205 |
| Inline write, reply from the sync (c234d6d) | 133, 132, 131 | 177, 176, 181 | 91, 90, 91 | 49, 39, 41 | 244, 190, 178 |
| **Also `sendmsg` and loops** (0fae6a2, 936a239) | 122, 122, 124 | 179, 177, 178 | 92, 90, 92 | 36, 30, 36 | 143, 109, 154 |
| The bold row with profile-guided optimization | 121, 120, 121 | 178, 181, 178 | 92, 92, 91 | 37, 35, 35 | 154, 141, 141 |
| The bold row without the local cluster's timer slack | 148, 147, 148 | 167, 173, 172 | 87, 89, 90 | 57, 41, 45 | 373, 211, 344 |

The sum falls less than the data servers' share, from 415 to 393 µs: with idle cores, the clients wake twice as often.
`sendmsg` was not measured apart; the file layer that it skips was a tenth of a send in one profile.

With a client that uses `StartCall`, three simultaneous pairs on a busy machine (100 clients, 24 DS, 8,000/s, tmpfs) gave
the client 156, 189 and 203 µs with loops, and 162, 197 and 214 µs without.

Four alternating runs of `BenchmarkCall` and `BenchmarkCallInLoop` on that machine, in µs of wall time for each call:

| Workload | Goroutines | Loops |
|---|---|---|
| A lone caller, 128 bytes | 40 to 44 | 40 to 51 |
| 16 callers, arguments of 1 MiB | 163 to 236 | 180 to 262 |
| 16 callers, results of 1 MiB | 173 to 246 | 170 to 302 |

The medians differ by less than the noise.

## Wrong guesses and failures

- **That the loops were the main gain.** All reading was a tenth of a process's time. The goroutine for each request cost
  three times what the loops saved.
- **Profile-guided optimization**, from one merged profile of all roles at 8,000/s, gains at most 2 µs. It would recompile
  the standard library in every cold build, so it was not kept.
- **The timer slack still earns its place**, with 26 µs. The sync pause was not varied.
- A first comparison of the inline write recorded only the CPU time of whole runs, setup and check included: 439 to 486 s
  before, 438 to 452 s after. That hid the gain.

## Roofline

Shares of a profile at 60,000/s, with the inline write and before the loops:

| Part | DS | Clients | MDS |
|---|---|---|---|
| Sending, which on loopback includes the peer's TCP input | 26% | 25% | 18% |
| `recvfrom` | 6% | 7% | 5% |
| `pwrite` and `fdatasync` | 14% | | 1% |
| `TryWrite`: checksum, copy and index | 14% | | |
| The workload's reads | 8% | | |
| Writes that were declined | 5% | | |
| Filehandle verification | 2% | | |

The first three rows are 140 µs for each saved write, before any polling, wake-up or Go code. A send costs about 16 µs.
A smaller run counted 7.6 segments for each write, reads and creates included, so few pure ACKs remain to be saved. A
total of 200 µs would leave 60 µs for everything else, which takes 250 now.

## Next steps

1. A write descends the index's B-tree five times and allocates two values there. One cell for each hot object would do.
2. Accept the first write of an object or a page inline. Its entry can prove that a page beyond the length is absent.
3. Serve small reads from the page cache inline, with `RWF_NOWAIT`. Accept the unstable writes of Linux inline.
4. Each sync also writes the inode, because it converts preallocated extents. Reused segment files would save that.
5. The reply still allocates its signed sequence number, and computes the signature for each write of a sync.
