# A second cut-off writer discarded the overwrites of the first

- **Found by** the author of [an earlier fix](short-cutoff-discards-writes.md), as its limit.
- **Symptom:** while one client was cut off, another saved other bytes of its file, and was then cut off too. The first one's unsaved overwrites failed with `EIO`.
- **Cause:** a file stores the ranges for one absent writer, and each revocation replaced them.

**Fix.** The MDS keeps the replaced record in memory if the fenced mirrors have exactly as many writes of the revoked grant as its commits cover.
A client numbers its writes in the order of its commits, so a further write that every mirror has acknowledged would raise that count.
A grant that continues an interrupted one is excluded, because the count starts again. The first writer resumes if it overlaps the ranges of neither record.
The revocation counts as an extension. If the second writer returns first, the earlier record is stored again, with the ranges of both.

Keeping only the first record would have taken the same protection from the second writer, and a dead writer's record never ends.

**Cost:** one more record in the memory of each active file.

**Tests.** The two cases of `TestCutOffWriterKeepsOverwriteAfterSecondWriterHasCommitted` without a conflict failed before. All five passed 3 of 3 runs.

The simulation's tests of hosts and revoked writers passed with `-schedules 20000 -first-seed 110000001`, but never resumed such a writer.
A temporary variant with long cutoffs and mostly disjoint overwrites resumed 485 in 62,000 schedules, without a violation. That is weak evidence:
it also passed 6,000 schedules without the check of the earlier ranges. The process test fails without that check.

**What remains.** The overwrites still fail if the second writer has an uncommitted write on a mirror, or after a third revocation, an MDS restart or the first writer's lease.
`TestUnsavedOverwriteFailsAfterSecondCutOffWriter` now has such a write, and remains an expected failure.

## An open without a write

In an independent test of locks, a cut-off Go client once got `ErrDataLost` although no other client had locked its file. A script in which a FUSE host only
opened the file did not reproduce that. The load's Go clients opened with `O_CREATE` before each attempt to lock, and such an open asks for a write layout in the same compound,
as one with `O_WRONLY` does. The opener is then the second writer of the case above.

One run of each case, with a lease of 4 s and a writer that stays cut off:

| After the open | `O_RDWR` | `O_RDWR` and `O_CREATE` |
|---|---|---|
| Nothing, or only the writer's lease ends | Saved | Saved |
| The opener is cut off until its lease ends, with or without MDS restarts | Saved | `ErrDataLost` |
| The opener stays connected, and the MDS restarts before and after the grace period | Saved | `ErrDataLost` |

The original run had all clients paused through two restarts, which fits, but its logs are gone. [A later fix](slow-writer-after-restart.md) covers the second row. Not fixed at first: an open without that layout would cost each new file a round trip, and the MDS cannot
tell an early LAYOUTGET from one for a write. `TestUnsavedOverwriteFailsAfterOpenerLosesItsLease` ends both leases by eviction, and has the plain open as its control.

## A connected opener and a restart

The third row was taken for the same missing knowledge of the MDS. One restart sufficed, and an opener that had saved a write did no harm, which showed the real cause. A client looks up a layout's devices at
its first write, and did not reclaim a layout without them. The MDS then had to revoke it as one with unfinished writes, which ends the record of the ranges.

The client now reclaims that layout too. `TestCutOffWriterKeepsOverwriteBesideOpenerThroughRestarts` failed before. There is no cost.
