# touch rebuilt a file during a maintenance

**Found by.** The second independent test of the operator's tools.

**Symptom.** `touch` of a file of 64 MiB copied all of it while one of its servers was offline in maintenance.

**Cause.** An open that may create asks for a write layout, and a grant without the offline mirror starts a repair.

**Fix.** That request gets `NFS4ERR_LAYOUTTRYLATER` for a file with data and an offline mirror. The first write asks again.

**Cost.** One more lock of the file's state for each such open of a file with data.

**Tests.** `operator/touch-rebuilds-file-in-maintenance` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
