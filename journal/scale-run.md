# The full-size run on separate machines

## Problem

The target is 60,000 saved 4 KiB writes/s from 1,200 clients on 215 virtual machines. The first trial saved 48,000/s
with a growing queue. The data servers used half of their 2 cores, and the metadata server (MDS) leader 6.2 of 8. The
single thread of the leader's network tunnel was at 94%. [earlier-figures](earlier-figures.md#213-machines-second-release) has the
final figures.

## First attempts

Each row is one run of 10 to 30 s; there was no time to repeat them. Steal is CPU time that the host gave to others.

| Variant | Offered | Saved | p50 | Leader's TCP segments/s | Leader's steal, cores |
|---|---|---|---|---|---|
| Unchanged: 4 commit batches in flight, clients on all members | 60,000 | 47,967 | 500 ms | 237,000 | 0.04 |
| | 40,000 | 36,964 | 170 ms | 233,000 | 0.07 |
| | 30,000 | 29,695 | 71 ms | 226,000 | 0.06 |
| All clients connect to the leader | 60,000 | 36,896 | 1,491 ms | 207,000 | 0.01 |
| The same, with 1 batch in flight | 60,000 | 47,958 | 319 ms | 206,000 | 0.02 |
| 1 batch in flight | 60,000 | 56,102 | 112 ms | 209,000 | 0.02 |
| | 45,000 | 43,894 | 98 ms | 189,000 | 0.12 |
| Multiplexed forwarding | 60,000 | 45,014 | 496 ms | 161,000 | 0.49 |
| The same, with 1 batch in flight | 60,000 | 47,071 | 365 ms | 120,000 | 0.92 |
| Multiplexed, another leader, 2 batches in flight | 60,000 | 52,847 | 188 ms | 180,000 | 0.11 |
| Multiplexed, that leader, 4 batches in flight | 36,000 | 35,083 | 108 ms | 165,000 | 0.22 |
| | 26,000 | 25,817 | 74 ms | 145,000 | 0.34 |

- **One batch in flight** (`maxBatchesInFlight` in `internal/clientcore/nfs4client`) raised the saturated rate by 17%, but its queue
  still grew at 45,000/s. Its cost for a single client with many files was not measured, so the limit stays 4.
- **Multiplexed forwarding** sends all of a follower's client connections over one connection, and coalesces their
  writes. It removed about a third of the leader's segments. No gain in rate showed, and the steal during those runs
  could hide one. It changes the failover path, so it was reverted. Commit f2c7221 has the code and its tests.

With multiplexing at 22,800 writes/s, a TCP connect to the leader took 8 to 10 ms at the median and 19 to 24 ms at p90.
Between other machines the median was 2 ms, and `fdatasync` took about 1 ms. Every commit crosses the leader's network
twice: to the client, and to a follower.

## Wrong guesses in the first attempts

- **Direct connections to the leader are faster than forwarding.** They were 23% slower. A likely reason is that the
  leader's tunnel batches packets for two followers better than for 120 hosts.
- **A rate that holds for 12 s holds through a failover.** After the first one, 30,000/s fell to 26,000/s for good. A
  later run counted the connections after a failover: 1,300 on the new leader and 20 on the follower, which is the slow
  case above. Clients try the members in one fixed cyclic order. Commit f2c7221 also has a random order, whose effect
  was not measured.
- **Declaring a running server dead measures a rebuild.** It took 4.9 to 6.0 s at 10, 30 and 90 servers alike, which is
  the time in which one capped disk reads half of the lost data. The server apparently remained a copy source. The
  published figures kill it first.

## The roofline is a latency

Each client's busiest file is offered 13.4 writes/s, and its writes cannot overlap. One write therefore has 74 ms for
the data servers (about 10 ms for the slower of two), the wait for a commit batch, the commit, and its share of the
four requests that replace a file. A simulation of one client, with the measured spread of latencies, gave:

| Commit batches in flight | Batches/s at a request latency of 30 ms | p99 at 30 ms | p99 at 40 ms |
|---|---|---|---|
| 4 | 48.8 | 291 ms | 668 ms |
| 2 | 43.5 | 345 ms | 1,123 ms |
| 1 | 30.1 | 816 ms | The queue grows without limit |
| 1, held for tasks that were in one of the last 2 batches | 25.0 | 544 ms | 3,072 ms |
| 1, held for tasks that were in 2 of the last 4 batches | 26.4 | 480 ms | 1,704 ms |

With one batch in flight, the busiest file misses every other batch: its next commit is ready one data server write
after the reply, when the next batch has just left. Holding that batch for it gives fewer packets and a shorter cycle.

So the load needs a request latency under about 40 ms. A virtual machine's round trip grows from 2 ms to between 7 and
30 ms once it handles 10,000 requests/s from 120 hosts, long before its tunnel thread is fully busy (0.5 to 0.65 of a
core). Three members can thus take about 30,000 requests/s. The load needs 14,000 for names and at least 25,000 for
commits, however well the clients batch.

## Second attempts

All rows offer 60,000 writes/s for 14 to 18 s. Most are single runs, and the same variant differs by 3,000/s with the
member that leads, so only the larger steps are certain. Latency is the mean of an MDS request at the client.

On 57 to 63 machines, with 3 data servers or 40 to 50 clients on each:

| Variant | Saved writes/s | Latency | Leader's TCP segments/s |
|---|---|---|---|
| Unchanged | 46,226 | | 230,000 |
| Multiplexed forwarding | 46,236 | | 156,000 |
| and 1 batch in flight | 54,599 and 57,270 | 40 ms | 149,000 |
| and no client on the leader | 56,166 to 58,833 (3 runs) | 32 to 41 ms | 67,000 to 70,000 |
| The same with 4 batches in flight | 54,700 (29 of 30 hosts, scaled) | | 65,000 |
| The same with 1, without the flush delay | 56,068 | 42 ms | 104,000 |
| The same with the delay, and Raft entries 3 ms apart | 58,299 and 59,159 | 26 to 32 ms | 72,000 |
| and batches held for recurring tasks | 58,501 | 33 ms | 71,000 |

On 216 to 228 machines, with all of those changes unless stated:

| Variant | Saved writes/s | Latency | p99 of a write |
|---|---|---|---|
| Clients on all members | 55,127 | 60 ms | 6.9 s |
| without the hold | 48,800 | 95 ms (the leader had 1 core of steal) | 9.3 s |
| with 2 Raft entries in flight instead of the 3 ms | 54,334 | 66 ms | 6.8 s |
| No client on the leader | 55,533 | 55 ms | 7.6 s |
| **12 gateways** | 59,494 | 29 ms | 0.54 s |

The design that resulted:

- **Multiplexed forwarding** (`internal/mds/multiplex`) replaces the library of commit f2c7221, which passes each write
  through two goroutines and has no hook for a delay. The two were not timed against each other. A flush waits 0.5 ms
  once 32 streams are active, which cut the packets on the leader's links from 32,000/s to 3,600/s.
- **A random order of preference** for each client, with a return to the preferred member, keeps the spread even after
  any sequence of failures.
- **Pacing** (`internal/clientcore/nfs4client/pacing.go`) applies one batch in flight and the hold, only to a congested server.
- **Raft entries** of 4 KiB and more are 3 ms apart while the previous one is uncommitted: 270 syncs/s instead of 350 to 900.
- **Gateways** forward as followers do, on other machines. They are optional. This is the step that reaches the target.

## Wrong guesses in the second attempts

- **The leader's packets are the limit.** Multiplexing removed a third of them and gained nothing by itself: the
  followers receive the same packets from the clients, and every commit waits for a follower.
- **Clients should avoid the leader.** At full size that moved the queue to the slower follower, whose round trip rose to
  22 ms, and gained 0.7%. It was not built.
- **A small cluster reproduces the limit.** With 24 to 30 client hosts a follower took 20,000 requests/s at a round trip
  of 4 to 7 ms. With 120 hosts, two of three members were slower at half that rate, probably because fewer packets share
  one of the tunnel's.
- **The members' disk syncs delay their network.** With the metadata on tmpfs, as a diagnosis only, the round trips stayed the same.
- **Bare acknowledgments, keep-alives and control calls matter.** Bare acknowledgments are 15 to 30% of a member's client
  packets, and all calls to 90 data servers are 1,900/s. Neither was changed.
- **The clocks agree well enough for the repair order.** With the machines' own clocks, 51 copies seemed to overlap a
  layout, all by less than 30 ms. The final run therefore synchronized the clocks and logged their offsets.

## The final cluster

Pacing also pays behind gateways, where it saves the leader's CPU rather than its packets. Alternating runs of 15 s on one leader:

| Pacing | p50 | p99 | Longest stall | MDS request latency |
|---|---|---|---|---|
| On | 45 and 40 ms | 287 and 217 ms | 0.95 and 0.67 s | 21 and 19 ms |
| Off | 38 and 53 ms | 500 and 614 ms | 1.75 and 1.75 s | 28 and 40 ms |

Before their synchronization the clocks were spread over 37 ms, which explains the 51 overlaps above. Afterwards the
10-minute run had none, without a tolerance. That run was made once. A rehearsal of 70 s on other machines held 59,980/s
too, but with a request latency of 30 to 47 ms its busiest files needed 25 s to drain after the power loss, and waited up to 10.5 s.

A closed loop of 4 operations for each client saved only 44,041 writes/s of 4 KiB. Its operations wait for each other on the
busiest files, so it does not measure the capacity.

The next limit is the leader's CPU, about 70 µs for each saved write with its share of creates and deletes. Its profile is flat, apart
from Pebble's memtable inserts and reads (17%).

## Cost on one machine

Three members and three data servers on a shared machine, clients on a follower, closed loop, three alternating runs of 2 s:

| Change | Load | Saved writes/s without | With |
|---|---|---|---|
| Multiplexed forwarding | 1 client, 1 file | 368, 350, 324 | 308, 326, 313 |
| Pacing, the flush delay and the spacing of Raft entries | 1 client, 20 files | 925, 1,052, 971 | 1,196, 1,045, 1,178 |
| The same | 64 clients | 16,175, 16,302, 16,094 | 15,514, 17,744, 16,068 |

Multiplexing costs a lone sequential writer on a follower about 9%, probably for two more goroutine switches in each
direction. Clients of the leader, and of a single member, do not use it. The three delays apply only under load, and their
differences here are noise. A gateway adds the same hop as a follower.

## Rebuild time with paced repairs

Before repairs were paced (`addb3c7`), the medians were 2.59, 0.88, 0.66 and 0.60 s at 10, 30, 90 and 180 servers. With
pacing they are 2.29, 0.83 and 0.56 s; 180 servers were not repeated. At 90 servers, loading the files took over 25 s
on every machine and outlasted the script's allowance, so the first rebuild may have overlapped its end.
