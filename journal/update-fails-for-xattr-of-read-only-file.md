# `cp -a -u` could not add an xattr to a read-only file

**Found by.** The independent test of the `cp` and trash fixes.

**Symptom.** An ordinary user's update of a file with mode 444 failed with `EACCES`.

**Cause.** Even the owner needs write permission to set an xattr. For a file with several names, this was a regression of the
[change in place](update-fails-in-read-only-directory.md). A file with one name takes the same code path.

**Fix.** After `EACCES`, `skipCurrent` gives the owner write permission, and sets the attributes again. It never does that to a target that a snapshot shares.

**Rejected.** A replacement would again need a writable directory.

**Cost.** Such a file is briefly writable by its owner. If `cp` is interrupted then, the next update corrects the mode.

**Tests.** `operator/update-fails-for-xattr-of-read-only-file` failed 3 of 3 runs before the fix, and passed 5 of 5 with it.
