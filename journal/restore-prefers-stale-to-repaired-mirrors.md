# A restore preferred a stale mirror to two repaired ones

**Found by.** The independent test of the restore fixes.

**Symptom.** Two of three mirrors were written during their repairs after the backup, and the third then missed a synced append. A crash left
a small unsaved append on one of the two. The restore adopted the third, and made both others orphans.

**Cause.** A regression of the [fix for partial mirrors](restore-adopts-partial-mirror.md): `mayBeUnfinished` rejected both if their numbers of data blocks were equal.

**A reverted fix** decided that tie by the length and then the number of writes. Its independent test showed that one unsaved write then made an unfinished
mirror win, with 150 MB of outdated bytes in a file of 400 MiB. Accepting both was rejected by reading: the shorter would win as an applied truncate, even if unfinished.

**Open.** No object records the end of its repair, so an exact fix needs a new format. The file is reported as `conflict` or `lost`, and the other objects are orphans.
The fix for partial mirrors stays, because its bug gave zeros and needed only one repair.

**Tests.** `operator/restore-prefers-stale-to-repaired-mirrors` is an intermittent failure: it failed in 2 of 4 runs, because its trigger depends on timing.
`TestFormerPartialMirrorsWithEqualBlockCountsAreNoSource` has the rule.

The open case was later fixed in the [object header](current-prefix.md).
