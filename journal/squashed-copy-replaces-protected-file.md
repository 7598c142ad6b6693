# A copy by a squashed root replaced a write-protected file

**Found by** the third independent test of the operator's tools.

**Symptom.** `cp -a` reported a failure, but had replaced another user's file of mode 444 by one of `nobody`.

**Cause.** The choice between a new file and an overwrite assumed that root has its privileges.

**Fix.** Root first gives the temporary file to root. If that is refused, it overwrites in place, which the mode then permits or refuses.

**Cost.** One more call for each file that root replaces.

**Test.** `access/squashed-copy-replaces-protected-file` failed 1 run of 1 before the fix, and passed 3 of 3 with it.
