# A copy kept its set-ID bits for another owner

**Found by.** The independent test of the file commands, the trash and quotas.

**Symptom.** Root's copy of a set-ID program was set-ID for the group of a set-GID directory, or for the owner of the
overwritten file.

**Cause.** cp compared the source's owner with the caller, not with the target.

**Fix.** It reads the owner of the target of each set-ID file.

**Tests.** `access/copy-keeps-set-id-for-other-owner` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.

**Cost.** One more attribute request for each set-ID file.
