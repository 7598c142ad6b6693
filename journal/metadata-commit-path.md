# The MDS's cost and latency for a saved write

## Problem

An 8-core leader of three was to carry 120,000 saved writes/s with a p99 under 250 ms. It cost 95 to 170 µs and 65
allocations for each, and the plan was a commit without goroutine handoffs or allocations.

**That plan rested on a wrong guess.** A commit alone costs about 35 µs, and 035220a already carried 120,000 of them a
second. The rest of the nightly figure is the life cycle of a file for every 20 writes, the database, and idle threads:
with 32 threads at 20,000/s the scheduler took 30% of the leader, and on a busy 8-core machine 4%.

## Commits alone

`test/mdsload` on an idle 32-core machine: 1,200 clients connect to the followers, the leader has 8 cores, and each
compound has one commit with two receipts. Three alternating runs, median (range). The first run of 035220a had
18 s of CPU wait on its host. The other rows are commit fb1fc1c.

| Version | Leader µs | Allocations; bytes | Closed loop, commits/s |
|---|---|---|---|
| 035220a, which ignores receipts | 31.9 (31.8 to 36.8) | 20; 1,430 | 189,537 (147,671 to 191,178) |
| **All changes** | 31.6 (29.8 to 34.0) | 11; 745 | 158,541 (152,727 to 162,540) |
| Without inline execution (6ebb13a) | 32.7 (32.6 to 33.0) | 14; 1,000 | 156,439 |
| Without `TryWrite` (eef67c6) | 35.1 (32.7 to 35.3) | 13; 780 | 152,581 |
| Without reused arguments (08f0e60) | 32.2 (29.2 to 33.8) | 16; 1,250 | 150,943 |

Only `TryWrite` gained in all three rounds, 1.3 to 3.6 µs. The other two are within the noise.

| 120,000/s, open loop | Leader µs | Both followers µs | p50 ms | p99 ms |
|---|---|---|---|---|
| 035220a | 38.3 (36.5 to 38.4) | 54.0 | 3.9 | 18 (16 to 25) |
| All changes | 34.5 (33.7 to 35.5) | 49.3 | 6.1 | 25 (21 to 27) |

The closed loop is now bound by latency and is **slower** than before. The probable causes are the forwarder's longer
flush delay and the third acknowledgment; they were not separated. With 16 commits in a compound the cost rose from 12.5
to 14.0 µs, which is about the share of the receipts in the profile.

A later comparison capped both flush delays, in two alternating rounds. At 0.5 ms, as in 035220a, the loop made 159,415 and
156,634 commits/s; at 1 ms, 145,026 and 141,663; at 2 ms, 133,565 and 135,975. The leader took 34 to 35 µs in all of them. That
factor of 1.17 is nearly the whole regression of 1.20.

A compound starts on the goroutine that read it, and moves to its own before the first operation that may block. Each
operation is written once, and only a predicate is added. The remaining allocations are the overlay's copy and node, two
for the callback, six for optional fields, receipts and the result, and the credential.

## The nightly load on separate machines

Three members with 8 cores, 12 data servers with 6, ten client hosts with 8; 1,200 clients, 25,000 files, 12 s. "Before"
is the same tree without this entry's changes. The last two changes of the next section came after these runs.

| 60,000/s offered, in the order of the runs | Before | After |
|---|---|---|
| Leader, cores | 4.43, 4.23, 3.37 | 4.31, 3.88, 4.28 |
| Both followers, cores | 3.28, 2.94, 3.25 | 2.84, 2.50, 2.40 |
| Allocations for each saved write | 37 | 26 |
| Mean time of a commit compound in the MDS, ms | 21.9, 12.0, 9.3 | 14.6, 11.5, 13.5 |

The leader's host varied by more than any gain. With 120,000/s offered, one run of each saved 82,500/s and 80,700/s. A
second set of machines, whose leader flushed three times slower than its followers, saved 52,000 to 65,000/s. The p99
was about 10 s, so **the target is missed for the whole load**. Every run passed its checks.

## The database

A recorded log of 320,000 saved writes with setup held 1.3 million keys. Replaying it twice with each setting took:

| Setting | Inserts, CPU s | Flushes and compactions, CPU s |
|---|---|---|
| Rounds of 48 KiB, a thread for each 64 KiB (before) | 2.35, 2.28 | 2.34, 2.25 |
| Rounds of 512 KiB | 3.17, 3.23 | 2.21, 2.39 |
| Rounds of 48 KiB, one thread | 1.76, 1.47 | 2.02, 2.08 |
| **Rounds of 512 KiB, one thread** | 1.17, 1.11 | 1.92, 1.65 |
| No compression in level 0 | 2.43, 2.28 | 2.43, 2.50 |
| Level 0 compacted half as often; reads probe more tables | 2.30, 2.39 | 1.77, 1.87 |
| Checkpoints of 16 MiB; a restart replays twice as much | 2.79, 2.72 | 1.61, 1.59 |

Larger rounds had been [rejected before](metadata-speed.md), probably because they also started more threads. On separate
machines, rounds of 16 ms cut the inserts by 24% on the leader and by 36% to 39% on the followers.

- The cache of recent file records cut `Table.load` from 3.4% to 1.4% of the leader.
- The first version paused for 16 ms after every round, and waits for the backlog rose fivefold under overload. The round
  now counts toward its pause. That was not timed alone.
- A backlog of 8 MiB instead of 4: 12,509, 0 and 5,992 waits in 7 s against 77,112, 100,458 and 62,172. Saved writes/s
  were 59,020, 64,777 and 60,743 against 55,857, 51,932 and 62,726. A restart under overload can replay 4 MiB more; that was not timed.

## Waiting for the third member

In a healthy cluster on separate machines, the stage `last_member` was 2.2 to 3.5 ms of a commit of 7 to 14 ms. With one
follower stopped for 400 ms of each second, at 4,000 commits/s on the idle machine:

| Rule | p99 ms | Longest, ms |
|---|---|---|
| Majority (035220a) | 5.0, 4.5, 3.8 | 10, 9, 9 |
| Exclusion after four ticks of 25 ms | 99, 103, 111 | 111, 116, 121 |
| **Four ticks of 10 ms** | 38, 45, 40 | 49, 57, 52 |

`BenchmarkSlowMember` showed that a slow *leader* was never excluded: it proposes only between its own syncs, so it
never falls far behind. Median commit in ms, single runs on tmpfs of a busy machine:

| Delay of each sync | Follower: 10, 20, 40 ms | Leader: 10, 20, 40 ms |
|---|---|---|
| Four ticks of 25 ms | 22, 0.5, 0.5 | 22, 42, 82 |
| Two ticks of 25 ms | 22, 0.5, 0.6 | 22, 42, 82 |
| **Four ticks of 10 ms** | 0.4, 0.3, 0.4 | 22, 42, 0.3 |

The model permits an exclusion at any time, so it is unchanged. A shorter limit has a price: while a member is excluded,
the cluster cannot restart without one of the other two. On the overloaded machines a run had 2 to 9 exclusions.

More exclusions exposed a wrong answer. A barrier entry can be an empty group, whose commit reset the durable sequence to 0.
A read-only request could then see a directory's attributes from before an acknowledged change. Commit b4f1fca fixes it.

## State, roofline and next steps

No multi-second period inside the MDS appeared. The worst mean of a commit compound was 205 ms, on a leader without idle CPU.

On the first set of machines a saved write costs the leader 60 to 70 µs, so 120,000/s needs 7 to 8.5 cores before the
network takes its share. The leader's process never got more than 5.7 of its 8. The profile is flat:

| Part | Share |
|---|---|
| Create, LAYOUTGET, LAYOUTRETURN, rename, remove and verification | 21% |
| Pebble inserts, flushes and compactions | 15% |
| LAYOUTCOMMIT with the first access to its inode and entry, mostly cache misses | 16% |
| System calls | 8% |
| Garbage collection; scheduler | 5%; 4% |

1. Store less for each file: its record of 290 bytes is written four times, beside about 10 changes of index keys.
2. Separate the two causes of the higher median latency.
3. Keep a file's inode, entry and writer's layout behind one lookup. Map accesses take 6%.
4. Try profile-guided optimization, which suits a flat profile.
5. Let a leader with syncs of 10 to 20 ms propose during them.
