# A repeated trash restore lost mtimes and hard links

**Found by.** The independent test of the operator's tools.

**Symptom.** After a SIGTERM and a second restore, directories had the present mtime, and two names of a symbolic link were separate files.

**Cause.** Only the command knew which directories and links it had restored.

**Fix.** The MDS keeps the mtime of a restored directory that has not changed since. All names of such a link are restored together, and the
first signal takes effect only between two files. For SIGKILL, see [the later fix](killed-trash-restore-separates-links.md).

**Cost.** One more record is read for each entry. A later restore of an older deletion into such a directory can also leave its mtime.

**Tests.** `operator/resumed-trash-restore-loses-attributes` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.

**Regression.** The independent test of this fix saw the second restore take a postponed link for a working file of its restored neighbor. Such a link now counts as
one only if it was short-lived. `operator/resumed-trash-restore-omits-linked-symlink` failed in that test's runs, and passed 2 of 2 with this. That rule [was replaced](trash-restore-returns-linked-lock.md).
