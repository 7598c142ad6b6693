# A restore preferred a stale mirror to two repaired ones

**Found by.** The independent test of the restore fixes.

**Symptom.** Two of three mirrors were written during their repairs after the backup, and the third then missed a synced append. A crash left
a small unsaved append on one of the two. The restore adopted the third, and made both others orphans.

**Cause.** A regression of the [fix for partial mirrors](restore-adopts-partial-mirror.md): `mayBeUnfinished` rejected both if their numbers of data blocks were equal.

**Fix.** The length and then the number of writes decide that tie. Accepting both was rejected by reading: the shorter would win as an applied truncate, even if unfinished.

**Cost and limits, by reading.** No object records the end of its repair. If all mirrors of a layout were repaired, an unsaved write can make an unfinished
one win. None wins if all three numbers are equal, or if the backup does not list the first in that order. The file is then reported as `conflict` or `lost`, and the other objects are orphans.

**Tests.** `operator/restore-prefers-stale-to-repaired-mirrors` failed in 2 of 4 runs without the fix, because its trigger depends on timing.
`TestFormerPartialMirrorsWithEqualBlockCountsAreRankedByLengthAndWriteCount` has each rule. It replaces a case that expected the loss of such a file.
