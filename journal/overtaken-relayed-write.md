# A follower read the hole of an overtaken relayed WRITE

**Found by** CI: `linux/follower-of-large-copy-gets-zeros` once read exactly 1 MiB of zeros from a relayed host.

## Cause

A COMMIT waited until no WRITE had come for its holes for 2 s, and a reader for 2 s more. That assumed that Linux sends the WRITEs of one thread in order.
With the guest stopped for 80 of every 100 ms, 1 of 3 runs gave the same result (the others were ended after 500 WRITEs), and a trace of the MDS showed the MiB 9, 11, 12, ... 63, 10, 64.
No request had been refused. WRITE 10 came 41 s late, behind 115 others, and the COMMIT had given up while they were arriving.

That position is the end of the host's 64 session slots. We infer that the worker of that call was preempted before it joined the transmit queue.
Even in order, four streams in round-robin order left 2.0 s between two WRITEs of one.

The first guess was that a stalled MDS held every slot. Two runs with the data servers stopped for 2.6 s at a time gave no zeros.

## Fix

Each request carries the highest slot that its host uses. An unstable WRITE that reports five or more slots belongs to a *backlog*. The 2 s
start again while such a WRITE of the flushing host runs, for any file, until 512 have ended without one for the hole.

| Rejected without being built | Reason |
|---|---|
| Gaps in the XIDs, as on a [data server](follower-of-large-copy-gets-zeros.md) | A call that waits for a slot has no XID yet. |
| A longer timeout | It would need 41 s here, for every sparse flush. |
| Wait while the host sends any WRITE | A process that syncs a small write each second would delay every sparse flush of its host. |
| No bound on the count | A sparse flush would wait for as long as its host streams another file. |

Three throttled runs with the fix, of about 800 WRITEs each, gave no zeros. No WRITE was overtaken that far in them, but holes had no progress for up to 3 s.

**Cost:** a sparse flush on a host with a backlog waits for up to 512 WRITEs more, and so does another writer of that file. That was not timed.

**What remains:** a WRITE that more than 512 others overtake, or whose host is silent for 4 s, looks like a [sparse write](follower-of-large-copy-gets-zeros.md#what-has-no-fix).

## A second cause, found by reading

The hidden tail expired 80 s after the last successful WRITE, even while the host was repeating the missing one. With all data servers down for 90 s, an imitated
host's file got the size 3 with a hole at offset 1. The tail now stays while a delayed WRITE is expected, and the same run gave the size 1.
It still expires if a grant or a truncate is waiting for it, because the delayed WRITE can depend on that request.

## A stalled host

With over 300 runnable threads on 32 cores, `linux/header-write-reveals-hidden-tail` once read 2 MiB of zeros from a mount with `sync`. In one of five throttled runs, three of which were ended early, a COMMIT
arrived before an earlier WRITE of the same `write`, and timed out while the guest was silent. We infer that the periodic write-back had sent it. The WRITE came within the
reader's 2 s, so none of those runs gave zeros. Gaps in the XIDs could prolong that wait, but not for a call without a slot. That was not built. The timeouts now [stop during a stall](stalled-relayed-host.md).

**Tests:** `TestFollowerReadsNoHoleOfAnOvertakenRelayedWrite`, `TestBacklogProlongsHoleWait` and `TestOnlyDelayedWritePostponesExpiry`.
