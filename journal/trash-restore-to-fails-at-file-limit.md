# trash restore --to failed at a file limit

**Found by.** The independent test of the operator's tools.

**Symptom.** At a quota's file limit, the command gave "disk quota exceeded", although a restore may exceed a quota.

**Cause.** It created the missing directories as a client does.

**Fix.** Those directories are charged but not checked, at no cost.

**Test.** `operator/trash-restore-to-fails-at-file-limit`.
