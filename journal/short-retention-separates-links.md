# A short retention separated restored hard links

**Found by.** The independent test of the `cp` and trash fixes.

**Symptom.** Two names of a FIFO, in directories with different retentions, were restored 25 s apart and became two files.

**Cause.** The [successor record](partial-trash-restore-separates-links.md) expired after the retention of the first restored name.

**Fix.** It stays at least until every record that is in the trash at that restore has expired.

**Rejected.** The longest configured retention misses one that was lowered, or whose directory is in the trash.

**Cost.** If another record expires later, the successor record stays that long, rounded up to an hour, and the restore of a symbolic link or a special file
takes up to 23 scans of the expiry index. Otherwise it takes one. Their time was not measured.

**Tests.** `operator/short-retention-separates-links` failed 3 of 3 runs before the fix, and passed 5 of 5 with it.
