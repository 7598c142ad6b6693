# A trash restore in several parts separated hard links

**Found by.** The independent test of the `cp` and trash fixes.

**Symptom.** The names of a symbolic link or a FIFO came back as separate files.

**Cause.** Such a file gets a new inode, which only the running command knew.

**Fix.** The transaction that creates the inode stores a successor record from the former ID to the new one. A later restore follows those records.

**Rejected.** The new ID in the tombstone would not be found by a restore of another directory, because tombstones are stored by path.

**Cost.** Two small records for each restored symbolic link or special file, for [at least](short-retention-separates-links.md) one retention. They belong to namespace format 8, and need no migration.

**Tests.** `operator/partial-trash-restore-separates-links` failed 1 of 1 runs before the fix, and passed 5 of 5 with it.
`TestRestoreLinksToLatestSuccessorWhoseRecordExpires` has a second deletion and the expiry.
`TestKilledTrashRestoreKeepsHardLinksOfSeveralRequests` was an expected failure, and now passes.
