# The reopen after a rule change was audited as a denial

**Found by** the independent test of the operator's tools.

**Symptom.** A user wrote a file with mode 444 while its host's export rule was reduced. No call failed, but the audit log had a denied open by that user.

**Cause.** The client first repeated the plain OPEN, and only then [the one for the owner](expired-lease-fails-read-only-file.md).

**Fix.** It starts with the latter, which succeeds whenever the plain one does. That saves a request.

**Test.** `access/export-change-audits-false-denial` failed 1 of 1 runs before, and passed 10 of 10.

**What remains.** By the code, a denial is still logged if only the last attempt, with the mount's own credential, succeeds.
