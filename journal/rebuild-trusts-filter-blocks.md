# An index rebuild trusted filter blocks that it had not checked

- **Found by** an earlier review of the code.
- **Symptom:** with a damaged index and a damaged Bloom filter in its backup, the rebuild removed the index and then could not
  read intact entries of the backup.
- **Cause:** the check of the backup is a scan, which reads no filter block, but the rebuild uses lookups.
- **Fix:** a database that is opened for a salvage ignores its filters. If both databases have lost an object's entry, its fence
  epoch can still be lost. That admits no writer, because each filehandle is valid for one run.
- **Cost:** slower lookups during a rebuild; not measured.
- **Tests:** `TestBackupThatPassesItsCheckGivesExactRebuild`, and `TestHandleIsValidForOneAdmittedRun` for the lost epoch.
