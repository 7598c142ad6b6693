# Concurrent overwrites gave ENOSPC on a cluster with free space

- **Found by** the independent test of [the pinned undo entries](undo-log-drops-needed-entries.md), which caused it.
- **Symptom:** without a fault, up to 38 of 40 jobs that overwrote their own files got `ENOSPC`, with 19% of two stores of 256 MiB free.
- **Cause:** writes in flight pinned nearly every segment. A full store asked only about the entries of dead segments, and took an answer that freed no segment for a lack of space.

**Fix.** A full store asks about all entries, and tries again if the pinned blocks have changed. Its [holes](dead-writer-pins-deleted-space.md) now spare only the blocks of unconfirmed
entries. While those take 1 MiB or more, it delays writes and reports no `ENOSPC`, because it is only ahead of another mirror.

That alone let two mirrors fill with writes that the other lacked. With 72 or 110 jobs and writes of 1 MiB, all stalled for 35 s at a time.
A full store therefore drops its pins once the MDS has answered for 2 s without any progress. The longest such stall was then 3 s, in one run of each load.

**Cost:** the dropped writes cannot be undone. If that mirror then misses its fence and the other is lost, the file waits for the operator. Pins stay while the MDS is unreachable.
Keeping them would need space that every mirror reserves before a write, which was not built. Expected failure: `TestUndoSurvivesStoreFullOfUnconfirmedWrites`.

**Tests:** `ds/concurrent-overwrites-give-enospc` failed 2 of 2 runs before, and passed 3 of 3 after. `TestStoreThatIsAheadOfOtherMirrorDelaysOverwrites` failed before too.

## An attempt to keep the pins (not kept)

A prototype never dropped pins. A full store instead used half of its reserved segments for writes to objects without unconfirmed entries, so that a mirror that is behind could catch up.
A store of 32 MiB that unconfirmed writes had filled then refused that object for the 6 s of the test, and undid all of them.

The script ran once for each load with writes of 1 MiB, on a busy machine. No call failed. Whether the stores reached the new path was not recorded.

| Load | Prototype | Dropped pins |
|---|---|---|
| 100 files of 2 MiB, 2 writes per sync, 15 s | 641 syncs, longest 5.6 s | 743 syncs, longest 5.3 s |
| 72 files of 3 MiB, 16 writes per sync, 25 s | 199 syncs, longest 16.2 s | 104 syncs, longest 33.3 s |

Each time includes the writes before the sync. The prototype worked in these runs, and was left out for lack of testing time. Its open risk is that nothing
ends the wait of two full mirrors once both have used that reserve. `TestStoreThatIsAheadOfOtherMirrorDelaysOverwrites` requires such an end.
