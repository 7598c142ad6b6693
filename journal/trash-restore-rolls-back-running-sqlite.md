# A restore from the trash rolled back a running database

**Found by.** The independent test of the fixes to the operator's tools.

**Symptom.** A transaction committed during `trash restore`, which then brought back the previous journal. None of 2,000 committed rows
remained.

**Cause.** A name that existed in the listing skipped the test for working files, and was left to fail at the MDS. By then it was gone.

**Fix.** The command reports that conflict itself, and sends nothing. An empty directory, which may be a lock, is now tested even if its
name exists.

**Cost.** None.

**Tests.** `operator/trash-restore-rolls-back-running-sqlite` failed in 2 of 2 runs before the fix, and passed 3 of 3 with it.
