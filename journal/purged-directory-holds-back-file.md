# A purged directory held back a file in a trash restore

**Found by.** The independent test of the `cp` and trash fixes.

**Symptom.** A symbolic link with two names stayed in the trash, as a working file of a purged directory beside it.

**Cause.** The tombstone of a purge combined the directory's path with the type and mtime of a file in it, so `recordTombstone` took it for a
restored neighbor. This was a regression of the [tombstones](partial-trash-restore-splits-series.md).

**Fix.** The tombstone of a purge is always that of a directory, and has no attributes.

**Cost.** None.

**Tests.** `operator/purged-directory-holds-back-file` failed 1 of 1 runs before the fix, and passed 5 of 5 with it.
