# Restart speed

The restart stall is the product's first number. It was 1.19 s at 23,000 writes/s and 2.01 s for a leader kill, and
6,000 clients took 5.3 to 8.9 s to reclaim. Nobody had looked at where the time went.

## Method

A build overlay, not committed, logged a timestamp at each step in the metadata server (MDS), the clients and the
benchmark. `perf` with the real-time clock and Go's execution trace then explained each interval. All runs had 20 of
the 32 cores, and other work shared the disk and the host. The same binary varied by a factor of 2 between runs, so
the evidence for each change is the step that it shortened, not the total. The early runs also shared their cores
with a loader, which inflates their figures.

## Result

Three alternating runs with 1,200 clients, 25,000 open files, 12 data servers and 10,000 writes/s of 4 KiB, one commit
each. The new version also has the other changes of that hour. Times count from the SIGKILL, in ms.

| Step | Before | After |
|---|---|---|
| The first client sees the kill | 159, 152, 253 | 22, 23, 31 |
| The old process has exited | 274, 217, 400 | 80, 126, 92 |
| The store is open and this member leads | 351, 313, 521 | 163, 237, 353 |
| The MDS serves | 407, 384, 593 | 287, 397, 474 |
| The median client has resumed | 847, 728, 1,517 | 457, 575, 731 |
| The last client has resumed | 1,107, 940, 2,402 | 684, 779, 1,109 |
| Longest wait | 1,279, 1,062, 2,726 | 816, 989, 1,150 |

| Other runs | Longest wait, ms |
|---|---|
| That load while the host was quiet, before the last three changes | 410 |
| That load, leader of three members killed | 484 (the same quiet period), 663, 1,518 |
| 90 data servers, 5,000 writes/s, quiet | 386 to 553 in six runs |
| 90 data servers, 15,000 writes/s | 1,475 |
| The same with three members, which nearly saturates the 20 cores | 1,370 and 3,696 |

The target of 1 s at 60,000 writes/s was not measured, because these cores cannot sustain that rate. The goal of a
300 ms outage is missed: in the quietest run the MDS served at 157 ms, and the last client resumed at 376 ms.
[docs/scaling.md](earlier-figures.md#many-clients) has the runs with 6,000 clients.

## Roofline

A returning client needs six round trips before it can commit: NULL, BADSESSION, EXCHANGE_ID, CREATE_SESSION, the
OPENs and RECLAIM_COMPLETE. On loopback each costs about 100 µs of CPU in both processes together, so 1,200 clients
need 0.7 s of CPU, or 36 ms on 20 cores. The measured 2.8 s of CPU also covers the connections, the reclaims and
the first commits. The new process needs five syncs in a row: the log, Pebble, the election, the term record and a
data server's admission.

## What each change gained

| Change | Step | Before | After |
|---|---|---|---|
| Huge pages for the heap (2076aa0) | Kill until the first client sees it | 219 to 265 ms | 16 to 63 ms |
| Preload in key order (282d731) | Reading the records of 25,000 intents | 0.9 to 1.5 s, during the reclaim | 50 to 110 ms before it; up to 280 ms on saturated cores |
| No wait for unrelated commits (9f9fca0) | First session until the last reclaim | 296 ms | 125 ms; the loader had also ended |
| One TLS handshake for an admission (700ff13) | MDS CPU for handshakes before it serves, 90 data servers | 176 ms | 64 ms |
| Descriptor table in one step (f80f15b) | Leadership until the median admission, 90 data servers | 48 to 69 ms | 24 to 36 ms |
| Back-off from a dying server (d8ecf8e) | Last disconnection until the exit, 1,200 clients | 22 to 67 ms | 0 to 16 ms; up to 63 ms on busy cores |
| | The same with 6,000 clients | 1,150 ms | 220 to 760 ms |
| No polling, and one lookup of a socket's owner (2eabd4b) | MDS CPU for the lookups, 1,200 clients | 60 ms, estimated | 30 ms |

**The exit of the killed process** was the largest part, and the least expected. Linux frees the address space before
it closes any descriptor. Until then clients and followers notice nothing, and the successor cannot lock the
directory. Go has no setting for huge pages, and the machine enables them only on request. `RequestHugePages` advises
a 1 GiB allocation and frees it, and the heap then grows into those addresses. The first collection used to start at
128 MiB, in the middle of the reclaim, and took 33 ms; it now waits for the whole headroom.

**The descriptor table** doubles on demand, and in a process with threads each doubling waits for an RCU grace period.
Every `accept`, `socket` and `open` that needs a higher number waits with it. A profile shows only idle cores.

**Replies without a wait.** The first clients to resume kept the log syncing all the time, so each step of a later
client waited for up to two syncs. These replies now need only the confirmation of leadership:

| Reply | Why it reveals nothing that is not durable |
|---|---|
| BADSESSION, unless it records a report or an interrupted create | The absence of a replay record is durable. A revocation becomes final for the client only in CREATE_SESSION. |
| EXCHANGE_ID, BIND_CONN_TO_SESSION | Client IDs and sessions are not stored. |
| CREATE_SESSION that inherits an unchanged record | The record is from an earlier term. |
| Successful reclaims without a share denial | Plain opens are not stored, and the inode is read through the durable view. |

RECLAIM_COMPLETE still waits, because it can record evidence.

**Dials.** Clients retried every 6 ms. Their first attempt reached the listener of the dying process, which closes last
and must reset each of them. The new process listens about 100 ms before it serves, so the slower retries cost
nothing. A connection that is merely reset now costs a client of a single MDS 32 to 64 ms. With three members a
silent one no longer costs a timeout: the next is tried after 150 ms, and the first answer wins. A TCP handshake is
repeated after 300 ms, because 6,000 clients overflow the backlog of 4,096 and the kernel would wait for 1 s.

**Elections** needed no change. A follower already campaigns when its link to the leader closes, and wins in 6 to 30 ms.
With the leader stopped by SIGSTOP, which closes nothing, the election ended at 705 ms and the longest wait was 1.5 s.

## What failed

| Attempt | Outcome |
|---|---|
| Preload in the background, to overlap the clients' first round trips | With 6,000 clients its goroutines queued behind theirs. It got 164 ms of CPU in 2.5 s, and the reclaims read the database themselves. |
| Populating 160 to 200 MiB of the heap at start-up | No gain. It took only 12 to 27 ms, probably because the kernel reuses the pages of the killed process. |
| Populating huge pages ahead of the heap (9a5a005) | Page faults were 2.1 s of the MDS's 8.8 s of CPU with 6,000 clients, yet the reclaim took 2.0 s with it and 1.8 s without. |

The preload at first ran before the start of the clock of the reported reclaim duration, which flattered that figure by
0.1 to 0.5 s. The clock now starts with the term (629122d).

Wrong guesses: the Pebble open and the log replay looked like the obvious costs, and take 15 to 140 ms together.
EXCHANGE_ID and CREATE_SESSION wrote nothing in the first place; they waited for the writes of others.

## What remains

- **Two unexplained stalls.** In two runs at 28,000 and 40,000 writes/s, the new MDS stopped for about 1.5 s, a second
  after the kill, with idle cores. Later runs with a watcher for the threads' kernel stacks did not repeat it. Huge
  pages are a suspect: this virtual machine returns free memory to its host, and a fault on a returned huge page takes
  8 to 40 ms instead of 0.08 ms, during which all allocating threads can wait. The four runs without huge pages
  are too few to tell.
- **The backlog.** Near saturation, the longest wait is that of the queue after the outage. Each file also needs a new
  layout, and a file that is being replaced needs five durable round trips.
- **6,000 sockets** take the dying thread 0.2 s of CPU but 0.8 to 1.6 s of time, because on loopback each reset wakes a
  client that displaces it.
- RECLAIM_COMPLETE could share the last compound of reclaims, which would save one of the six round trips.
