# An interrupted restore could not be repeated

**Found by.** The independent test of the operator's tools.

**Symptom.** After a SIGINT in its last phase, the next restore refused the member's directory because it contained `LOCK`.

**Cause.** The restore and the store each had a check for an empty directory, and only the store's accepted the lock file.

**Fix.** Both use the store's check. A SIGKILL can also leave a partial database. The restore cannot tell that from a damaged member's
data, so it still refuses the directory, and the manual says to empty it.

**Tests.** `operator/interrupted-restore-cannot-be-repeated` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
