# The stall of a failover at the lab's load

## Problem

On one machine a restart at 60,000 writes/s stalled clients for 0.8 to 1.3 s with one member, and 1.7 to 2.0 s with three. On 215
machines the longest stall was 5.2 s on the median host and 107 s on the worst.

An uncommitted overlay logged each step of a failover and the mean of each stage for every 100 ms. It also read its constants
from a schedule, so that settings could alternate within one run.

## A stall has two parts

Milliseconds after SIGKILL of the leader of three, on one machine at 60,000/s, before the changes (two runs):

| Disconnected | Elected | Log applied | Intents loaded | Serving | Median client has a session | Has reclaimed | Longest stall |
|---|---|---|---|---|---|---|---|
| 23, 26 | 66, 72 | 92, 103 | 159, 172 | 187, 174 | 339, 308 | 381, 347 | 1,540, 2,877 |

**The outage is only 0.3 to 0.4 s.** The rest is the queue of the busiest files. Each is offered a write every 74 ms, and a
write takes 45 ms, or 65 to 80 ms while the backlog drains. Such a file's delay therefore keeps growing for a second or two.

The same queue explains the 107 s, which needed no failure: at a median of 75 ms, any slower host falls behind without limit.

## Changes

| Change | Gain by itself |
|---|---|
| Write layouts outlive a restart (7ecb8b1) | Three members: 1,435 and 1,070 ms against 2,877 and 1,540. One member: 857 against 980. These runs alternated, lasted 14 s, and had the rejected compression too. |
| The reclaim is the third round trip, not the fifth (b34bd90) | From serving to the median session with one member: 46 ms against 59 and 67. No gain in the stall showed. |
| Clients wait at one member during an election (f4b53f4) | Not timed. Without it, about 900 clients dialed a second member, whose EXCHANGE_ID invalidated the first. |
| Sessions are created while the intents load (507538c) | Not timed alone. A slow leader served 168 ms before its load ended, two others 16 and 0 ms before. |
| 64 clients for each forwarder, not 96 (64b3b51) | A compromise; see below. |
| Open files are scanned in parallel when a DS fails (650ad15) | Not timed. The serial scan spread its recalls over 0.3 s. |

**Keeping a layout** seems to break the rule that each grant after a reclaim has a higher epoch. That rule stops an abandoned write, so
the client asks only for a layout under which it has abandoned none, and the MDS agrees only for the latest grant of a file without
evidence. The file then continues as if there had been no restart, and no record changes. If the two sides later disagree, the MDS could offer the
same epoch again; the client returns such a grant unused. That guard has no test of its own.

The simulation runs the same rules. 150,000 new schedules reclaimed 1,427 layouts, and two failed. Seed 5005277 had no intent at its restart and is the
case that abf8908 fixes. Seed 5108776 (workload 3) failed at 4f3aa2d too, without this work.

A metastore test panicked once, which revealed an older fault: the leader credited a follower's old disk with its earlier acknowledgments (8d41e4c).

## What failed

63 machines at 24,000 writes/s of 1 KiB, which loads each of 36 DS as at full size. Means of 3 s, in ms:

| Forwarders, and requests/s on each | Pacing | DS write | MDS request | Of that, in the leader | Operation |
|---|---|---|---|---|---|
| 5; 5,500 | On | 14 | 28 | 8 | 58 |
| 5; 6,000 | Off | 17 | 41 | 9 | 66 |
| 12; 2,300 | On | 11 | 20 | 9 | 38 |
| 12; 2,400 | Off | 11 | 21 | 8 | 35 |
| 35; 830 | Off | 10 | 20 | 10 | 33 |

There a leader kill stalled clients for 0.54 s. **The wrong guess** was that more forwarders, no pacing and fewer bytes would also win at
full size. Each costs the leader CPU time, and at 60,000/s that is the limit. Its speed drifted so much that one setting gave 49, 73, 115 and
151 ms for an operation, so only neighboring periods compare:

| Design | Result at full size |
|---|---|
| 32 clients for each forwarder (2886d35) | No better than 96 under a saturated leader: 101 and 105 ms against 103. |
| No pacing in the client | Twice the requests. 130 and 141 ms against 97 to 106 in between, with 25 forwarders; no difference with 12 or 37. Pacing stays. |
| Zstandard streams for Raft and the forwarders (58959c9, reverted) | 60% fewer bytes from the leader to the forwarders and 30% fewer to the followers, for 16% of its CPU time against 5%. No consistent gain. |
| Shorter or longer flush delays; Raft entries every 1.5 ms | Within the drift. |
| No sync pause in the DS | A write takes 8.6 ms instead of 11 to 12. Not adopted, because its cost on slower disks was not measured. |

Waiting for the third member is about a quarter of a commit: 1.6 of 7.6 ms on a fast leader, and 7 of 22 ms on a slow one. It is not the tail.

## The full-size run

[earlier-figures](earlier-figures.md#ten-minutes-with-failures) has the figures. The power loss cost 1.04 s on the worst host, where the median
host had 2.8 s before. But the p99 of the whole run is **worse**, 4.5 s against 1.7 s, and so are the median host's stall and the FUSE rate. The
machines differed, and the old commit did not run on these, so a regression is not excluded. The new leader used 3.8 to 4.5 cores, and the old ones 3.7 and 4.3.

One DS failed to receive the new binary and kept the experimental one. It stored data, but could not forward, so its clients used their second choice.

| Row | Target | Figure | Limit |
|---|---|---|---|
| 10 minutes | p50 20 ms, p99 100 ms | 69 ms, 4.5 s | A nearly idle cluster needs 7 ms for the DS and 8 ms for the MDS. Under load the best was 10 and 20. |
| Longest stall | 1 s; 2 s for all members | 27 s. Power loss 1.04 s. All members: reclaimed after 0.71 s, under a backlog. | The leader's CPU. A power loss takes 0.2 s to detect, 0.2 s to serve and about 0.2 s to reclaim. |
| Rate with a p99 under 250 ms | 120,000/s | Under 30,000/s in 15 s runs on the slower leader. The faster one had 248 ms in the median second of 60,000/s. | 70 µs of the leader for each write: 120,000/s needs 8.4 cores and the tunnel. |
| FUSE | 60,000/s | 45,678/s | Not profiled; probably the leader's CPU. |
| 6,000 clients, on 89 DS | 300,000/s, 3 s | 9.0 s at 15,000/s; collapse at 60,000/s | The connection storm below, and then 21 cores of one leader. |

## One machine

The product code of 683b881 at 60,000 writes/s, with the kill in the middle. The first run of each row had 30 and 69 s of stolen CPU time.

| Run | Longest write until 2 s after the kill, s | Longest stall, s | Saved writes/s |
|---|---|---|---|
| One member, 20 s | 1.17 (before the kill), 0.85, 0.73 | 1.19, 0.85, 0.78 | 59,716, 59,926, 59,927 |
| Three members, 40 s | 2.19, 0.88, 1.08 | **17.1, 14.6, 14.0** | 50,181, 52,603, 53,218 |

The two undisturbed runs of 40 s had made up the outage by second 22. They then fell to 41,000 to 46,000/s and stayed there. Commit 84e1c75 had held the
rate, on another machine, so **this may be a regression**. The fall comes after about 1.4 million writes, as it does at 85,000/s without any restart
([sync-interval.md](sync-interval.md)). That suggests the disk, which sustains 547 MiB/s against the 590 needed, or the data servers' first checkpoints. Neither was checked.

One later pair on a shared machine did not reproduce a regression: 6338fc6 held 59,831/s with a stall of 3.5 s, and 9503875 saved 56,132/s with 12.3 s.
Other tests ran beside both, so that pair ranks nothing.

## Next steps

First alternate 84e1c75 with the current code in that run of 40 s, with and without the restart. Then:

1. **Stop the connection storm.** A client whose NULL call waits for 0.3 s dials up to five more endpoints. With 6,000 clients the leader reached its
   limit of 8,000 connections, its handshakes exceeded the followers' 100 ms, and each election made it worse. Let a forwarder answer NULL
   itself while its link is alive, and lengthen the followers' limit after a false alarm.
2. Cut the leader's CPU time. Its profile is flat and full of cache misses: maps 10%, compactions 9%, allocation 7%. A garbage collection every 2.7 s
   coincides with 0.3 s at three times the latency, so try more headroom first.
3. Move the leadership away from a member that is slow for long. The same load took 12 to 38 ms on one member and 30 to 41 ms on another.
4. Repeat the run with 16-core members, and profile the FUSE load.
5. Not built, because each is worth under 0.1 s: connections that survive at the forwarder (one round trip), warm state on the followers (the load of 40 to 200 ms
   now overlaps the sessions), an earlier probe of the leader (50 ms, with more false alarms), and an immediate campaign by the member with the
   longer log (35 ms). DS writes already continue during an outage.
