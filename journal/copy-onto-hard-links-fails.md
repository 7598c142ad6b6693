# `cp -r` onto hard links failed

**Found by.** The independent test of the operator's tools.

**Symptom.** `cp -r` onto a tree with hard links exited with "removexattr: no data available". Release 573aadc succeeded.

**Cause.** Two workers overwrote one file under two names. The first removed the marker while the second still wrote.

**Fix.** Workers lock an existing target by its device and inode. That also covers two symbolic links to one file.

**Cost.** The names of one target are written in turn.

**Tests.** `operator/copy-onto-hard-links-fails` failed in 2 of 2 runs before the fix, and passed 3 of 3 with it.
