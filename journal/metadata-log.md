# The metadata log

The store must commit 300,000 small updates or 100,000 creates per second on 8 cores, restart in
about 150 ms, and survive an empty or rolled-back disk. The figures come from the benchmarks in
`internal/mds/metastore` with `GOMAXPROCS=8`, 1,200 closed-loop clients, random values and ext4.
They cover the store alone, without reads. The 32-core machine was shared (load average 8 to 25),
and identical runs differed by up to a factor of four. Figures are single runs unless a range is given.

## Own log, Pebble without a write-ahead log

Raft entries in Pebble would be written twice and compacted. The log is instead 4 MiB segments,
zero-filled or reused, with one page-aligned frame for each `fdatasync`. Each frame repeats the
member's state, so deleting a segment copies nothing, and installing a snapshot is one frame that
names a new database directory.

Frame n+1 is written only after frame n is synced, so an invalid frame with a successor is
corruption, and one without is a torn write. Damage to the very last frame looks like a torn
write; a frame written after 100 ms of idleness keeps entries from staying last.

The crash test found a gap in Pebble 2.1.7: it creates a manifest and the marker that names it
without a directory sync between them. `orderedMarkerFS` adds the sync.

## Overlay

| Design | Creates/s (8 keys) | p99 | Updates/s |
|---|---|---|---|
| 256 B-trees; a batch locks all its shards (f3c5815) | 60,000 | 95 ms | 423,000 |
| Insert-only hash tables, one short writer lock, lock-free readers | 163,000 | 22 ms | 364,000 |

The guess that sharding scales was wrong for batches with many keys. A submitter held up to eight
locks while it waited for the next, and eviction was blocked for 6.5 s of an 11.5 s run. The
difference in updates is within the noise. Contention on the remaining lock is about a fifth of
the CPU time of the update benchmark.

## Restart after SIGKILL at the maximum create rate

Time from `Open` to leadership; each row adds to the one above.

| Change | Median | Worst |
|---|---|---|
| Hash table overlay | 1,143 ms | 2,091 ms |
| No compactions during `pebble.Open`, which waited for them | 425 ms | 706 ms |
| No list of all replayed writes, whose page faults dominated | 258 ms | 324 ms |
| Checkpoint cost 16 to 8 MiB, backlog and segments 8 to 4 MiB (1da2db6) | 147 to 164 ms | 718 ms |
| Sorted runs of 4,096 writes (replay 20 to 50 ms instead of 60 to 110) | 100 to 377 ms | 2,500 ms |
| Gradual throttle instead of Pebble's write stop at 64 sublevels | 82 ms | 130 ms |

The worst cases first looked like a busy disk. They remained on tmpfs (2,953 ms, and 83 ms with the
throttle): repeated kills left level 0 at the stop threshold, and the replay waited for a
compaction. A restart still needs about a dozen syncs; runs during which other programs loaded
the disk took up to 700 ms.

## Rates

| Load | One member | Three members in one process |
|---|---|---|
| Updates/s | 351,000 to 425,000; worst 102,000 | 258,000 |
| Creates/s | 175,000 to 202,000 over 4 million files; worst short run 53,000 | 88,000 |
| One client, median latency | 0.40 ms | 0.71 ms |

Failover after the leader's connections close took 25 ms on average. Without a close, the election
timeout is 600 to 1,200 ms. Not measured: 40 million files, runs longer than 25 s, open-loop latency.

## Empty and old disks

A rolled-back disk looks like one that was simply switched off. Suppose that A and C commit an
entry while B is cut off, A is rolled back, and C stops. Nothing on A or B differs from a history
without that entry, so A and B must not form a quorum. The options:

- Trust a non-empty disk, at once or after a timeout. This loses the entry above.
- Never vote before catching up from a leader. After a power loss of all members, nobody votes.
- **Chosen:** every starting member waits for the term and last entry of both peers, and votes only
  for a log that is as up to date as the better of them. `admission.go` has the rules.

The price is that while one member is down, the restart of a second one stops the cluster until the
first returns or is replaced by an empty member. [Witnesses](member-witnesses.md) later removed that price.

Raft never lowers a follower's acknowledged index, and a rolled-back follower panics on the next
heartbeat. Forcing a new term would turn each follower restart into a failover, so the leader
removes and re-adds the voter locally when it sees a new incarnation.

Four planted bugs each failed a test: no progress reset, no catch-up floor, no log sync, and no
quorum confirmation in `WaitDurable`.

## Leadership confirmation

A lease would depend on clocks. A `WaitDurable` caller instead joins the open group, whose entry is
proposed after the call, so its commit proves leadership. Without an open group it joins one ReadIndex
round ([read-only-replies.md](read-only-replies.md)). With 1,200 callers and nothing pending, that gave 827,000 calls/s at a median of 1.4 ms. With
one member the call is two atomic loads.

## A caught-up member that lost its vote

`TestEmptyOrOldDiskFormsNoQuorumWithALaggingMember` failed once under load, and the message was lost. Repeating it in
processes that were stopped at random for up to 1.6 s gave two failures, and never a wrong leader:

| Version of the test | Subtests | The holder's report was late | No leader within 30 s |
|---|---|---|---|
| With a fixed wait for the report | 276 | 10 | 8 |
| Waiting for the report | 308 | 0 | 5 |
| The same, with the fix below | 480 | 0 | 0 |

The first is the test's own assumption. The second is a fault. A member that started empty gains its vote when it has
caught up, and reported itself as a follower at once, but stored that right only with its next frame, up to 100 ms
later. A crash in between left it without a vote. With a second member empty, nobody could be elected, although two
members had a log. It now stores the right at once, and is a follower only when that is durable
(`TestReplacedMemberThatReportsCaughtUpVotesAfterACrash`).
