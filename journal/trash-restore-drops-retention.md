# A merge lost the retention and the quota of a directory

**Found by.** The independent test of the file commands, the trash and quotas.

**Symptom.** After a restore into a directory that a job had created again, the next deletion was final.

**Cause.** A merge applied nothing from the entry of the deleted directory.

**Fix.** `MergeTrashEntry` applies the quota, the retention, the mirror count and the attributes that the directory lacks,
and removes the entry last, so it can be repeated.

**Tests.** `access/trash-restore-drops-retention` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
