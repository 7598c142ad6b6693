# A trash restore in two parts returned a lock directory

**Found by.** The independent test of the `cp` and trash fixes.

**Symptom.** A lock directory that a single restore holds back returned if a subdirectory had been restored first.

**Cause.** Its sign is a later write of another deleted file, and that file had left the trash.

**Fix.** The tombstones of the series count for the latest write, and for its pauses.

**Failed attempt.** Tombstones up to the end of the selection were not enough. Once the tree's own entry is restored, the selection ends at
the last remaining entry, which can precede them.

**Cost.** Each restore lists the tombstones below its path twice.

**Tests.** `operator/partial-trash-restore-returns-lock-directory` failed 1 of 1 runs before the fix, and passed 5 of 5 with it.
