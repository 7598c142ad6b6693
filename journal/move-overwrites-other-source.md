# mv replaced one source with another

**Found by.** The independent test of the file commands, the trash and quotas.

**Symptom.** `mv /run1/a /run2/a /archive` destroyed the first file, with status 0.

**Cause.** mv did not remember its targets.

**Fix.** `transfer.Mover` refuses a target that an earlier source has received, as mv(1) does.

**Tests.** `access/move-overwrites-other-source` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
