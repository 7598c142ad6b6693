# A squashed root lost its groups on FUSE

**Found by.** The independent test of the rights.

**Symptom.** `EACCES` for a directory of one of root's supplementary groups, which `mirrorfs ls` could list.

**Cause.** The mount read no groups for user 0, because they add nothing to the rights of a trusted root.

**Fix.** After a refusal it reads them, and repeats the request if there are any.

**Test.** `access/squashed-root-loses-groups-on-fuse`.

**Cost.** Such a thread's first request in each second can be refused and repeated, which leaves a `denied` entry in an audited tree. Not measured.
