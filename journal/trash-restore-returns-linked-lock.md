# A trash restore returns a linked lock (open)

**Found by.** The independent test of the operator's tools.

**Symptom.** A released lock returned beside a newer database.

**Cause.** By reading: the fix that restores postponed links skips the working-file checks for a symbolic link with several names, also in a
first restore. This is a regression of that fix.

**Fix.** None was tried; time ran out.

**Cost.** None.

**Tests.** `operator/trash-restore-returns-linked-lock` failed 2 of 2 runs.
