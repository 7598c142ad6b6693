# Concurrent trash restores separated hard links

**Found by.** The independent test of the `cp` and trash fixes.

**Symptom.** Two commands restored directories that shared 300 FIFOs. In 3 of 5 runs, one or two FIFOs became two files each.

**Cause.** Both read the [successor record](partial-trash-restore-separates-links.md) before they took a lock, so both created an inode.

**Fix.** `successorMutex` covers the read and the transaction.

**Cost.** The MDS restores one symbolic link or special file at a time.

**Tests.** `TestConcurrentRestoresCreateOneSuccessor` failed 5 of 5 runs before the fix. `operator/concurrent-trash-restores-separate-links` passed 10 of 10 with it,
but on a loaded machine also 3 of 3 without it.
