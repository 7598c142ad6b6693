# trash restore --to failed for replaced files

**Found by.** The independent test of the file commands, the trash and quotas.

**Symptom.** Every file failed with `ENOENT` if its directory had not been deleted.

**Cause.** Only directories with an entry were created below the target.

**Fix.** The MDS creates the missing ones with the owner and the mode of the originals.

**Tests.** `access/trash-restore-to-fails-without-directories` failed in 1 of 1 runs before the fix, and passed 3 of 3 with
it.
