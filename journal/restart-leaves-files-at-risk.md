# Files stayed at risk after a restart

**Found by.** The independent test of the operator's tools.

**Symptom.** With 3 mirrors on 3 servers, of which one was dead, every file stayed at risk after a restart of the MDS or of a data server.

**Cause.** `getPriority` never lowered `PriorityLastCopy`, which a file got while servers were connecting, and the repair had no target.

**Fix.** The priority falls once the current round has fenced intact mirrors in two failure domains. Lowering it by `CountAvailableCopies` alone
was rejected: that knows of damage and revoked writes only after a fence.

**Cost.** One more write of the record of such a file.

**Tests.** `operator/restart-leaves-files-at-risk` fails without the fix and passes with it.
