# `trash restore` accepted an MDS that lacks its checks

**Found by.** A check of the trash commands against the previous release.

**Symptom.** Against release 573aadc, `trash restore --all` exited with 0 and put private files into a public directory.

**Cause.** That MDS ignores the new fields of the requests. Only the search for working files needs a call that it lacks.

**Fix.** The command refuses an MDS whose entries have no file ID, before any change. The other trash commands work with it.

**Cost.** Until the MDS is upgraded, a restore needs the earlier program.

**Tests.** `operator/trash-restore-accepts-older-mds` failed 1 of 1 runs before the fix, and passed 5 of 5 with it.
