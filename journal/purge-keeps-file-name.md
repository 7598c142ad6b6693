# A purge kept the name of its file

**Found by.** The independent test of the `cp` and trash fixes.

**Symptom.** After `trash purge` of a file, a backup of the metadata still held its path.

**Cause.** The [tombstone](partial-trash-restore-splits-series.md) of a purge had the command's argument as its path. This was a regression.

**Fix.** It has the parent's path unless the argument is an existing directory, and neither size nor mtime. Earlier tombstones of a purged
path that does not exist move there too.

**Cost.** A purge resolves the path of each entry, and looks for its tombstones.

**Tests.** `operator/purge-keeps-file-name` failed 1 of 1 runs before the fix, and passed 5 of 5 with it.
