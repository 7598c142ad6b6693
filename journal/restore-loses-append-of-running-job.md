# A job that ran through a restore overwrote its synced append

**Found by.** The independent test of the operator's tools.

**Symptom.** A descriptor stayed open through a restore of the metadata. `fsync` succeeded, and the next append overwrote that record.

**Cause.** The restore took the change attribute back to that of the backup, so the client ignored every new size as outdated.

**Fix.** The restore raises the change attribute of every inode to its epoch, which is above all earlier values. That includes directories,
whose caches use the same rule.

**Cost.** The restore writes every inode once more.

**Tests.** `operator/restore-loses-append-of-running-job` failed in 2 of 2 runs before the fix, and passed 3 of 3 with it.
