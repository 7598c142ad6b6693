# A listing cached the backup's size of an unavailable file

**Found by.** The independent test of the restore fixes.

**Symptom.** After `ls` on a FUSE mount, `stat` of an [unavailable file](unavailable-file-has-size-of-backup.md) returned 4 of its 8 bytes without waiting.

**Cause.** `HasUnfinishedWrites` ignored `AwaitsCandidate`, so clients could cache the attributes from READDIR.

**Fix.** It includes such files. The listing still does not wait.

**Cost.** Their attributes are not cached until a mirror is adopted.

**Test.** `operator/listed-unavailable-file-has-size-of-backup` failed in 1 of 1 runs without the fix.
