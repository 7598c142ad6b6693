# One restore undid several series of deletions

**Found by.** The independent test of the file commands, the trash and quotas.

**Symptom.** Once a directory had an entry, each restore of it undid every deletion since then.

**Cause.** A series had no end, and a merge left the entry in the trash.

**Fix.** A series ends with the deletion of its path, and a merge removes the entry.

**Tests.** `access/trash-restore-undoes-several-series` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
