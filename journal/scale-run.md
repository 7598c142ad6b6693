# The full-size run on separate machines

## Problem

The target is 60,000 saved 4 KiB writes/s from 1,200 clients on 215 virtual machines. The first trial saved 48,000/s
with a growing queue. The data servers used half of their 2 cores, and the metadata server (MDS) leader 6.2 of 8. The
single thread of the leader's network tunnel was at 94%. [docs/scaling.md](../docs/scaling.md#separate-machines) has the
final figures.

## Attempts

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

- **One batch in flight** (`maxBatchesInFlight` in `internal/nfs4client`) raised the saturated rate by 17%, but its queue
  still grew at 45,000/s. Its cost for a single client with many files was not measured, so the limit stays 4.
- **Multiplexed forwarding** sends all of a follower's client connections over one connection, and coalesces their
  writes. It removed about a third of the leader's segments. No gain in rate showed, and the steal during those runs
  could hide one. It changes the failover path, so it was reverted. Commit f2c7221 has the code and its tests.

With multiplexing at 22,800 writes/s, a TCP connect to the leader took 8 to 10 ms at the median and 19 to 24 ms at p90.
Between other machines the median was 2 ms, and `fdatasync` took about 1 ms. Every commit crosses the leader's network
twice: to the client, and to a follower.

## Wrong guesses

- **Direct connections to the leader are faster than forwarding.** They were 23% slower. A likely reason is that the
  leader's tunnel batches packets for two followers better than for 120 hosts.
- **A rate that holds for 12 s holds through a failover.** After the first one, 30,000/s fell to 26,000/s for good. A
  later run counted the connections after a failover: 1,300 on the new leader and 20 on the follower, which is the slow
  case above. Clients try the members in one fixed cyclic order. Commit f2c7221 also has a random order, whose effect
  was not measured. That order, and moving clients back to a member that returns, are the next things to try.
- **Declaring a running server dead measures a rebuild.** It took 4.9 to 6.0 s at 10, 30 and 90 servers alike, which is
  the time in which one capped disk reads half of the lost data. The server apparently remained a copy source. The
  published figures kill it first.
