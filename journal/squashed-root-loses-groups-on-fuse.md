# A squashed root lost its groups on FUSE

**Found by.** The independent test of the rights.

**Symptom.** `EACCES` for a directory of one of root's supplementary groups, which `mirrorfs ls` could list.

**Cause.** The mount read no groups for user 0, because they add nothing to the rights of a trusted root.

**Fix.** It reads and caches them as for any other user.

**Failed first.** Reading them only after a refusal, and repeating the request. The independent test of that fix found a `denied` audit entry for each successful read.

**Tests.** `access/squashed-root-loses-groups-on-fuse` and `access/squashed-root-is-audited-as-denied`.

**Cost.** One read of `/proc` each second for each calling thread of root. Not measured.
