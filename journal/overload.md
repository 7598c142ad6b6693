# Busy disks, slow disks and the memory of a data server

## One cause

The log queued 32 MiB, and every append waited for queue space on one condition variable, holding its object's lock.
An admission or a fence competed there with hundreds of streams, in no order. The "sync latency" was the duration of a
whole batch, 300 to 400 ms on a healthy disk of 50 MiB/s, and the MDS compared it with idle servers.

## Decisions

**Data waits before the log**, in FIFO order, and the queue holds 150 ms of work (4 to 32 MiB). A separate file for the
admission was rejected: it adds a crash-ordering path and does nothing for fences. The cleaner stays outside the FIFO
queue, where it would move one small record for each round of all streams.

**The latency is that of one small write and its sync.** No formula over a batch's bytes and duration separates 12 MiB/s
(83 ms for each MiB) from 20 IOPS (50 to 100 ms). So after a large batch that looks slow, the writer syncs one block of
zeros past the end of the log and reports that. Reads and index writes that share the disk divide the result. The first
version skipped batches without a sync, which hid a disk of 1 MiB/s; its test failed in one of two runs. The control
messages are unchanged. Detection fell from 15 probes to 7, so a disk that alone stalls for 1.5 s now loses its writers.

**A writer leaves a slow disk without fencing it**, if the other servers have a certain source and room. Declaring the
server down would do the same, but misreport health and block the files that only it can serve.

**Memory** is three FIFO budgets of 48 MiB: small calls, large calls and READ payloads. A plain semaphore fails in four ways:

| Failure | Rule |
|---|---|
| Stalled records hold all memory. | Above half of a budget, a call gets memory only once the kernel holds all of it (`SO_RCVLOWAT`). With a mark of exactly the length, records that lacked one byte passed, because a nearly full buffer counts as readable. |
| A round of 1,200 streams takes 24 s, and the client's NULL is behind its unread writes. | The server sends a reply with an unused XID every second. |
| The same wait exceeds the limits of an unauthenticated connection. | The filehandle in the first KiB authenticates it. |
| The backlog moves into the kernel, which drops packets at `tcp_mem`. | While 16 calls wait, receive buffers are fixed at 160 KiB. |

## Measurements

Virtual machines with tunneled networking, 2 cores and 8 GiB for each DS, disks capped at 50 MiB/s. One run each.

| Load | 035220a | Now |
|---|---|---|
| 60 streams of 32 MiB, six disks, four with 400 MiB | Unfinished at 80 s, 2 disks slow, 2.7 times the bytes, 618 MiB of memory | 27 s, none slow, 1.00 times, 139 MiB |
| 240 streams of 16 MiB from six hosts, MDS restart | | 26 s, admissions within 0.3 s of the kill, no repair |
| The same streams from one host | 38 timeouts in 30 s | 15 repairs in one run, 42 timeouts in another |
| An uncapped disk falls to 20 IOPS under 84, then 288 writers on six hosts | | Longest stall 2.1 s, then 2.6 s |
| The 84 writers on one host | | 10.8 s, with a timeout on a healthy server |

One host loses over a tenth of its packets at 480 flows. Its connections were in retransmission backoff while the
server's buffers were nearly empty. [Lost packets](#lost-packets) explains the last row.

1,200 streams of 3 MiB on each of two servers, with an MDS restart:

| Receive buffers under overload | Process | Kernel | Result |
|---|---|---|---|
| Unlimited | 241 MiB | 714 MiB | 12,000 dropped packets and thousands of errors. The script also failed to restart the MDS. |
| 256 KiB from 64 waiting calls | 260 MiB, with a read of all files | 427 MiB | 127 write errors, 77 repairs, 218 read timeouts, all bytes right |
| 160 KiB from 16 waiting calls | 204 MiB | 329 MiB | 74 s (72 s at the disk's rate), admission in 0.54 s, 2 write timeouts, 1 repair |

`BenchmarkStableAppend4KiB`, alternately on a busy machine, took 47, 52 and 49 µs of CPU for each write before, and 50,
55 and 50 µs after. That includes the signed sequence number, which was added meanwhile. A profile gives the budgets 0.5%.

`TestSaturatedDisksCauseNoRepair` first used 20 MiB/s and passed on the old code too. At 6 MiB/s the old code fails it.

## Left open

- A buffer that had grown before the overload shrinks only once it is full.
- Under overload a small buffer cannot hold a whole call, so a peer that stalls then holds 1 MiB for 10 s.
- The Go client abandons a read after 1 s, and the server still serves it. In the simulated queue below, 288 reads cost
  718. Renewing a mirror's mark at each late reply gave 505 to 515 and was not kept; the first read should stay pending.

## Keepalives, readers and copy sources

**Linux discards a keepalive.** `TestKeepalivesOfAnOverloadedServerDisturbNoIO` exhausts the reply memory of two real
servers while a mount reads and writes. Linux 6.1 traced 9 replies with an unknown XID and 6.12 traced 11, with no
disconnection, error or repair. Not tested: a wait beyond Linux's own timeout, which a keepalive is not expected to extend.

**Read timeouts.** A read is abandoned on each mirror before it waits, and the replies to abandoned reads did not count
as progress. With one reply for each connection in a round of 24 s, three of them exceed the 60 s after which a disk
counts as hung. `TestLongQueueOfReadsCausesNoTimeout` reproduces that error on a simulated clock. Any reply with a
result now counts. The run with 1,200 readers was not repeated.

**A copy's source** takes its buffers from one pool of 64 MiB, after the throttle's delay. Before that delay, throttled
copies would hold the memory of urgent ones for up to a minute. A target that reads nothing for 10 s loses its connection.

## Lost packets

Both the stall of 10.8 s and the last write timeouts were TCP's exponential backoff, as `ss` showed once a second.

**One host.** 60 Go clients that sync each 1 MiB and 24 that sync each 16 KiB saturate its link, and under BBR a fifth of
one connection's bytes were retransmissions. The last packet of a call to a healthy server was lost five times, which took 7.9 s.

| Change, cumulative | Longest stall of each run when one disk of six falls to 20 IOPS |
|---|---|
| None | 7.9 s. Without a slow disk, 2.3 s in a run of 10 s. |
| `TCP_THIN_LINEAR_TIMEOUTS` | The output was lost. Connections in their first slow start still doubled their timeout four times. |
| `TCP_RTO_MAX_MS` of 1 s, and CUBIC instead of BBR, which alone saves 44% of the retransmissions | 4.1, 4.7, 2.9, 4.5, 3.9, 3.3 s |
| A further dial after 200 ms, and a first pause of 50 ms | 2.9, 2.5, 2.7 s |

In the third row, the detection took 1.7 s, the recall and the pause 0.45 s, and the first write to the new mirror over
1.1 s even with 16 KiB, which suggests a lost SYN. The next pause then canceled that write. The last two changes were
measured only together.

**1,200 streams.** The kernel of an overloaded server drops a few packets as their windows close. The sender backs off
during the whole round of 24 s, and a reopened window does not end that: one resumed 14 s later. Meanwhile the server
had begun to read and sent no keepalives. Both ends now add the preceding wait to their timeout of 10 s.

Each run had 1,200 clients on six hosts, two disks of 50 MiB/s, three MDS restarts or failovers, and about 800 fences
from truncates. The times are those of the MDS's calls, from a build that logs each one.

| Change, cumulative | Repairs | Longest probe | Longest fence | Longest admission | Process | Kernel |
|---|---|---|---|---|---|---|
| None | 2, 2 | 138 ms | 420 ms | 395 ms | 223 MiB | 362 MiB |
| Linear timeouts and the longer timeout | 0, 9 | 108 ms | 409 ms | 376 ms | 232 MiB | 505 MiB |
| The limit of 1 s, and CUBIC | 0, 0 | 158 ms | 462 ms | 255 ms | 222 MiB | 308 MiB |

The median probe took 2 to 5 ms and the median fence about 185 ms, which is the log's queue, while data waited for 24 s.
The nine repairs followed 33 s of silence, probably a backoff that outlasted two rounds. Kernels before 6.15 lack the limit,
so their clients correspond to the second row.
