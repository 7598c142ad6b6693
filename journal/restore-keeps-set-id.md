# A restore put a set-ID bit on later bytes

**Found by.** The second independent test of the operator's tools.

**Symptom.** After a restore, another user's bytes had the backup's mode 4775.

**Cause.** The content came from the data servers, and the mode from the backup.

**Fix.** A file whose content has changed loses its set-ID bits, also when a skipped server returns with it.

**Tests.** `operator/restore-keeps-set-id-on-new-content` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
