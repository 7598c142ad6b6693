# `cp -a -u` changes an owner through a former hard link (open)

**Found by.** The independent test of the operator's tools.

**Symptom.** A file with mode 600 passed to another user, and the command exited with 0.

**Cause.** `isCurrent` precedes `mustSeparateLinks`, and `skipCurrent` changes the shared inode.

**Fix.** None was tried; time ran out.

**Cost.** None.

**Tests.** `operator/update-changes-owner-through-former-link` failed 2 of 2 runs.
