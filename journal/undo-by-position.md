# Undo by log position

## Problem

A revoked writer can still write to a mirror B that the MDS could not fence. If the fenced mirror A is then lost, B must give the saved bytes back.
The [first undo](undo-log-drops-needed-entries.md) searched for a subset of B's writes without which it has A's digest. No subset exists if A had a write of its own,
and finding one is subset-sum. A [full store](concurrent-overwrites-give-enospc.md) also dropped the blocks that an undo needed. Three expected failures showed these
cases: the file waited for `accept-unsaved`, which keeps the revoked writes.

## Design

Since [the MDS records every flush](flush-records.md), its sequence number for B at the revocation covers every saved write, and no later one.
So B needs nothing of A: it goes back to that position of its own log. It still prefers an earlier state with A's digest, which one pass finds.

Three things can outrun that number, and each has a rule.

| Race | Rule |
|---|---|
| B returns, the MDS records a pending Linux flush, and B acknowledges it just before its fence. | The MDS tells B the epoch of its last outage. For an older grant, B asks about the file before it replies. |
| B returns and frees overwritten blocks. | B has its number recorded first, and then asks about the file. |
| A Go writer commits after its revocation what every mirror had acknowledged. | Its receipt raises the number, or is refused once a fence has carried it. If B replaces A, the next writer must repeat its uncommitted writes once. |

The second rule also ends the deadlock of two full mirrors without a loss: the record alone frees the blocks, whatever the other mirror has.
The disk space for rewriting the pinned blocks is taken from the free space as they are pinned.

## What was tried

| Attempt | Result |
|---|---|
| Only the position, as the design first read | The simulation lost a saved byte in 1 of 4,000 schedules. With the first rule above, none of 30,000 did. |
| Fail the revoked writer's late commit by making the next grant non-consecutive | 2 of 30,000 schedules discarded the writes of a connected client. A client has a new key after its lease, so the MDS cannot tell who was revoked. A refused commit costs a connected client only a repetition. |
| Refuse by the receipt alone | Dropped on paper. A client keeps one receipt for each server, so a later write hides the old one. |
| Undo by position on every unfenced mirror | 1 of 30,000 schedules lost an overwrite that both mirrors had and a reader had seen, although B had merely crashed. B now stays as it is if its write count and time rule out a revoked write, as before. |
| Take the length from the baseline, so that appends need no entry | Dropped on paper. A revoked append below A's length replaces saved zeros of a sparse file. |
| Keep the length of the undone mirror | A tail beyond A's length was removed if the repair stalled, and became part of the file if a target was ready, after readers had seen A's size. The test first took that for its own race and accepted both lengths, but still failed in two full runs of the suite. The undone mirror is now truncated to A's length, and the test requires that. |

`BenchmarkStableAppend` with 64 writers of 4 KiB, on tmpfs, in CPU µs for each write. Three alternating runs at a load average above 100:

| Before | An index entry for each append | Up to 65 appends in one entry (kept) |
|---|---|---|
| 12.4, 14.3, 15.2 | 21.0, 23.1, 21.5 | 16.8, 17.3, 15.3 |

Six further pairs gave medians of 13.4 µs before and 14.9 µs after, and 53,000 writes/s (46,000 to 58,000) against 46,000 (41,000 to 61,000).
Six alternating pairs on an idle machine with 32 cores confirmed a cost. Medians, and the range of the writes/s:

| Medium | Before (aa562a48) | After (0f1f7e74) |
|---|---|---|
| Disk | 77,000 writes/s (66,000 to 87,000), 18.4 µs | 71,000 (64,000 to 84,000), 19.5 µs; slower in 4 of 6 pairs |
| tmpfs | 104,000 writes/s (90,000 to 112,000), 12.6 µs | 87,000 (84,000 to 101,000), 14.3 µs; slower in 6 of 6 pairs |

A profile has 6% of the CPU time in `mergeAppend`, which is a third of `applyRecord`. It copies the entry into the index at each append.
Storing merged entries only at a checkpoint would avoid that, and has not been tried. The cost in a whole cluster was not measured.

## Clients without receipts

At first a standard NFS client had no position, so reordered writes that the subset search had undone waited for `accept-unsaved`.

| Option | Result |
|---|---|
| A user ID in its layouts makes the DS wait for the record of each flush, as for Linux | Dropped on paper. A DS of the third release, or a client that sends another ID, would get a position that precedes saved writes. |
| **The MDS queries the mirrors before it accepts the commit** | Chosen. Such a client saves nothing without a commit, and a missing answer only leaves the position unknown. A commit costs one more round trip, which was not measured. |

An answer from after the revocation can cover revoked writes, so such a late commit makes the position unknown. It is refused once a fence has carried the position.

## Limits

- Unsaved writes from before the revocation can differ between A and the undone B. A reader may have seen one on A, even one that B had too.
- No position is known after a commit without receipts that the mirror did not answer, after a restore of the metadata, or on a data server of the third release.
  An overwritten block can also be damaged. Such a file still waits for `accept-unsaved`, unless a prefix of B's log has A's digest.

## Tests

`TestSavedDataSurvivesDifferentOverwritesOnBothMirrors` and `TestSavedDataSurvivesArbitraryWriteOrder` run on real processes, with a Linux writer and another.
The first fails without the position, and `TestRevokedWriterRepeatsAnUndoneWrite` without the repetition.
`TestUndoSurvivesStoreFullOfUnconfirmedWrites` and `TestFenceUndoesWritesAfterTheSavedSequence` cover the store, with crashes and partial mirrors.
The position also frees the intact mirror of [`mds/damaged-baseline-quarantines-intact-mirror`](damaged-baseline-quarantines-intact-mirror.md).
