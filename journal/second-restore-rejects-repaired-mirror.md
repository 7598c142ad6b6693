# A second restore rejected a mirror that was repaired before the first

**Found by.** The independent test of the restore fixes.

**Symptom.** A mirror was written during a repair that ended before any backup. After a restore, another backup and an append, a second restore
reached only that mirror. The file gave `EIO`, and its complete object was an orphan.

**Cause.** `adoptObjects` dropped `Mirror.From`, so the [check for partial mirrors](restore-adopts-partial-mirror.md) attributed the old written ranges to a repair after the backup.

**Fix.** An adopted mirror keeps `From`. One that may have become partial since the backup gets the epoch of the restore.

**Cost.** That includes every mirror with a write under a later grant than the backup's. If it is later replaced beside a writer, it is copied in full instead of in place.
The independent test of this fix saw that in 2 of 2 runs.

**Tests.** `operator/second-restore-rejects-repaired-mirror` failed in 1 of 1 runs without the fix. `TestAdoptedMirrorRecordsThatItMayHaveBeenPartial` has each case.
