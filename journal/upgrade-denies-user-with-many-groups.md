# An upgrade denied a user with many groups on an old mount

**Found by.** The independent test of the operator's procedures.

**Symptom.** A read below a directory of mode 0701 gave `EACCES` after the upgrade of the servers.

**Cause.** A mount of the first release sends 16 groups, and the MDS then assumed that the user might be in the denied group.

**Fix.** Only Linux NFS clients get that assumption. For a FUSE mount, the kernel checks the mode with all of the user's
groups.

**Tests.** `operator/upgrade-denies-user-with-many-groups` failed in 1 of 1 runs before the fix, and passed 1 of 1 with it.
The unit test of the assumption now names its client as Linux does.
