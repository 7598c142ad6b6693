# A restore did not report an overwrite under an old grant

**Found by.** The independent test of the operator's procedures.

**Symptom.** A file that was open at the backup and then overwritten in place was counted as unchanged, and kept the backup's
mtime.

**Cause.** Only a later grant or another length counted as a change.

**Fix.** A write under the backup's own grant counts too if it follows the last committed write in the backup. Reporting
every open file would give idle ones a new mtime.

**Cost.** Linux names no write in its commits, so each file that it had open and written at the backup is reported.

**Tests.** `operator/restore-hides-overwrite` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
`TestOverwriteUnderGrantOfBackupIsReported` also covers the idle file.
