# `verify` reported a deleted file

**Found by.** The independent test of the operator's tools.

**Symptom.** A file that was deleted while `verify` read it gave `cannot read the mirror` with `NFS3ERR_STALE`, and exit status 1.

**Cause.** Only the first `GetMirrors` of `CheckFile` could report the deletion.

**Fix.** `CheckFile` asks again before it returns a problem, and returns `ErrNotFound` for a deleted file, which `CheckTree` skips.

**Cost.** One more call for each file with a problem.

**Tests.** `operator/verify-reports-deleted-file` fails without the fix and passes with it.
