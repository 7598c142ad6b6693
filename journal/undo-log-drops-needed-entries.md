# The undo log dropped entries that a fence needed

- **Found by** the author of the [undo log](revoked-overwrite-loses-saved-data.md), as its limit.
- **Symptom:** a revoked writer made over 1,024 overwrites or 64 MiB on an unfenced mirror, or that store was low on space. After the
  loss of the other mirror, the saved bytes were gone.
- **Cause:** a data server did not know which writes the other mirrors had, so it dropped entries by age.

## Fix

An entry and the segments of its old blocks now stay until a fence, or until the MDS has *confirmed* the write. It does so if the
file's layout commit covers the write, or every other mirror has as many writes of that grant, or the grant has ended. It never does
for a mirror that has missed a fence. The old limits apply only to confirmed entries.

A store asks in batches, and only when it needs the memory or a segment. It delays further overwrites at 262,144 unconfirmed ones,
16 GiB, or a quarter of the disk's free space, which the undo needs. Each object may still have 16, so one writer stops no other.
A full store that cannot ask delays writes and reports no `ENOSPC`.

| Option | Why not |
|---|---|
| Keep only the writes from after the lease | Linux can send a whole flush to one mirror before any revocation. |
| Delay an object at 1,024 overwrites | Each MDS restart would stop writers that only send their accepted writes. |

The same mistake was looked for wherever a dead block disappears: the removal of segments, holes and the cleaner now respect the pins.
The undo also held all its blocks in memory, and refused to run in a full store.

**Cost:** one new call from a data server to the operator port. While the MDS is unreachable, the entries take up to about 100 MB by
calculation, overwritten blocks are not freed, and Linux writers wait at the limit.
Random overwrites of a 190 MiB file on stores of 256 MiB, for 40 s with an MDS outage of 5 s, wrote 651 and 846 MiB. At `497de14`, concurrent runs on the same busy machine wrote 725 and 966 MiB.

## Tests

`TestSavedDataSurvivesManyOverwritesOnUnfencedMirror` was the expected failure with 1,025 writes. It now has 17,000, before and after
the revocation, and passed 8 of 8 runs. A first version failed 3 of 4, because it took any probe without a lease for that of an older MDS.
`TestOnlyWritesOnEveryMirrorAreConfirmed` checks the MDS's answers, and
`TestUnconfirmedOverwritesAreUndoneAfterFullStoreAndCrash` the space.

## Reordered writes

The search covered only the 32 writes around the baseline's last one. Two linear searches now follow it: for one overwrite that is early or late
by any distance, and for one run of whole blocks in the last 256 MiB that the baseline has as a hole, because a later append overtook them. The digest still decides.
They cost nothing outside such a fence. All three cases of `TestSavedDataSurvivesReorderedWrites` failed before, and pass.
A first version failed one case, because it searched for a remainder from which it had already subtracted the newest writes.

## What remains

If the lost mirror A had an unsaved write that B lacks, no undo gives A's digest, and the file waits for the operator. Let w reach B after the
revocation. In one execution A had w before its fence, so Linux has saved it. In another A had a different write in its place, and w is revoked. B's state
and A's write count are the same in both, and A's digest includes data that exists nowhere. Keeping w is wrong in one, and undoing it in the other.
Expected failure: `TestSavedDataSurvivesDifferentOverwritesOnBothMirrors`.

The same wait follows if several overwrites are over 16 positions apart, or the baseline lacks several runs of appends or an unaligned one.
Expected failure: `TestSavedDataSurvivesArbitraryWriteOrder`. With one digest that is a subset-sum problem.
The file also waits if other data has filled the disk's reserve,
or [a full store has dropped its pins](concurrent-overwrites-give-enospc.md).
If B has no more writes than the baseline and none from after the revocation, it is used without the operator.

## An attempt with block checksums (not kept)

A prototype in the object store took the baseline's checksum of each block that the writes had touched. For each differing block it chose the undo entry, the hole, or the
zeroed prefix or suffix with that checksum, and then checked the digest. Appends needed no entries, contrary to the earlier guess.

A store test with the writes of `TestSavedDataSurvivesArbitraryWriteOrder` restored neither baseline without the list. With it, one run restored the scattered
overwrites in 35 ms from 64 checksums, and the unaligned append in 29 ms from 79. The test supplied the list. In a cluster it must outlive the lost mirror, so the fence's reply and
the file's stored record would have to carry it. That needs a new stored format, so that part was not built, and the prototype is not kept.
