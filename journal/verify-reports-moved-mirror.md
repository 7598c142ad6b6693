# verify reported a moved mirror

- **Found by** the independent test of the fixes to the operator's tools.
- **Symptom:** `NFS3ERR_STALE` for a healthy file, if `move-mirror` or `set-mirrors` removed a mirror during its read.
- **Cause:** the check kept its first list of mirrors.
- **Fix:** a file with problems is checked again if one of those mirrors is gone, unless bytes differed.
- **Cost:** a second read of that file.
- **Test:** `operator/verify-reports-moved-mirror` failed its one run before the fix, and passed 4 of 4 with it.
