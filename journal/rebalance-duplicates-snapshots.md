# A rebalance duplicated the blocks of snapshots

**Found by** the independent test of the data path.

**Symptom.** With 12 snapshots of 30 files, a rebalance filled the new servers, freed nothing, and reported success.

**Cause.** It moved single files, and counted the whole size of each as freed. The other members of its family kept the blocks.

**Fix.** The source names each object's family, by the call that the purge of the trash uses. Files without a family move first. A family then moves to one target, and counts with
the bytes that its source frees. It stays if the members that cannot move, such as one that is being written, would keep half of them.

**Cost.** One call for each 256 files, and one or more for each family. The MDS holds the family members of one server in memory. Not measured.

**Test.** `ds/rebalance-duplicates-snapshots` was the expected failure. It now also limits the total, and went from 121, 121, 0 and 0 MiB to 60 on each server.

## A regression

The independent review of this fix found that a family larger than the excess did not move at all, although 98% of its blocks were unshared. Such a family is now halved until a part fits.
A part moves if it frees over half of what its target gains. `ds/rebalance-skips-large-family` went from 98, 98, 0 and 0 MiB to 46, 54, 50 and 50.
