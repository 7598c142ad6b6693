# A disk of an abandoned history passed as current

- **Found by** the independent tests of the data server, the metadata server and the operator's tools.
- **Symptom:** a server ran once on an old copy of its disk, and then got a newer copy or its original back. Half of the reads
  returned overwritten data while `status` said Healthy, and a later repair spread it.
- **Cause:** the admission compared only sequence numbers, and lowered the recorded one at a rollback. Two histories of one store
  use the same numbers.

## Fix

The MDS also records the log position that the store has persisted, which each probe now returns. Only an admitted run receives
positions, and the admission of a new run first commits an entry, so every other disk of the store has a lower one. A restore
applies the same check, and now also discards the backup's receipts, which an old disk can be below.

| Option, judged on paper | Result |
|---|---|
| The store persists the boot ID of its last admission | Needs two phases, because either side can crash between the two records, and a false rollback on both mirrors blocks a file. It also misses a live snapshot. |
| The store skips its sequence number at a rollback | Changes the log's format, and misses two copies that diverge without a detected rollback. |
| **The persisted log position** | Chosen. Stores already keep it, and the MDS records it only after the store has it. |

**Cost:** one metadata commit before the admission of each new run, and 24 bytes in the server record and the probe reply.

## Tests

`TestDiskOfAbandonedHistoryIsOldDespiteItsSequenceNumber`. The scripts `ds/newer-snapshot-serves-stale-data`,
`mds/returned-disk-serves-stale-data` and `operator/swapped-back-disk-serves-old-data` each failed 1 of 1 runs before, and passed 3 of 3 after.
