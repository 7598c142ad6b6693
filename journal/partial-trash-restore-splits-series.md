# A partial trash restore split a series

**Found by.** The independent test of the operator's tools.

**Symptom.** The next restore left 64 of 128 files in the trash, and exited with 0.

**Cause.** `findLatestSeries` took the gap that restored entries leave for a pause. A merge of a directory and `trash purge` left such gaps too.

**Fix.** A restore replaces each entry with a tombstone in the same transaction. Tombstones continue a series but select none, and expire with
the retention. A purge leaves one for each second of a page, under [a directory above the entries](purge-keeps-file-name.md).

**Rejected.** Nothing that was stored before says when the restored files were deleted. Joining every gap beside a restored directory
would bring back deliberate deletions.

**Cost.** Namespace format 8, which needs no migration: earlier restores simply have no tombstones. A restored entry leaves two small records until it
would have expired, and a restore lists those below its path.

**Tests.** `operator/partial-trash-restore-splits-series` failed 3 of 3 runs before the fix, and passed 3 of 3 with it, and 1 of 1 with `INTERRUPT=1`.
`TestTombstonesContinueASeriesButSelectNone`, `TestTombstoneIsListedSeparatelyUntilItsEntryWouldExpire` and `TestTrashPurgeKeepsDeletionTimesButNoNames` have the rules.
