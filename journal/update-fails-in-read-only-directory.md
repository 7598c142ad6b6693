# `cp -a -u` failed for a linked file in a read-only directory

**Found by.** The independent test of the `cp` and trash fixes.

**Symptom.** After a `chmod` of the source, an ordinary user's update failed with `EACCES`.

**Cause.** The [replacement of linked targets](update-changes-owner-through-former-link.md) also applied if all names were targets of one source file.
This was a regression.

**Fix.** Such a target is postponed until the walk ends. If the walk has reached all its names from one source file, it is changed in place.

**Rejected.** A change in place whenever the replacement fails would again change the mode of other files.

**Cost.** The postponed names are held in memory. A target that a snapshot shares still needs a writable directory, and is otherwise an error.

**Tests.** `operator/update-fails-in-read-only-directory` failed 1 of 1 runs before the fix, and passed 5 of 5 with it.
