# `cp -a -u` changed the mode and the owner of a snapshot

**Found by.** The independent test of the `cp` and trash fixes.

**Symptom.** A hard link of the target went from mode 600 to 644 after its source had got an ACL.

**Cause.** The [postponed update](update-fails-in-read-only-directory.md) read the link count again for each name. The replacement of one name lowered it to the number of
names in the walk, and the error for the ACL kept the next name from being linked to that replacement. This was a regression.

**Fix.** A change in place also needs a matching link count before any of those names is replaced.

**Cost.** None.

**Tests.** `operator/update-changes-snapshot-mode` failed 3 of 3 runs before the fix, and passed 5 of 5 with it.
