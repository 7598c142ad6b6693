# A trash restore returned a linked lock beside a restored database

**Found by.** The independent test of the `cp` and trash fixes.

**Symptom.** A released lock, a symbolic link with two names, returned beside a newer database that had been restored earlier.

**Cause.** [Every restored neighbor](trash-restore-returns-linked-lock.md) of such a link counted as part of an interrupted restore, and so not as an existing file.

**Fix.** A tombstone records when its file was restored, and whether by its own path. A neighbor that was restored by its own path, or
before the link's deletion, counts as existing, as it does for any other file.

**Cost.** None. Both values use fields of the record that were 0.

**Tests.** `operator/restored-database-returns-linked-lock` failed 1 of 1 runs before the fix, and passed 5 of 5 with it.
