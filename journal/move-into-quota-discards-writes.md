# A move into a quota discarded accepted writes

**Found by.** The independent test of the file commands, the trash and quotas.

**Symptom.** A file with 4 MiB of accepted writes was renamed into a quota of 1 MiB while a data server failed. `close` gave
`EDQUOT`, and 6 bytes remained.

**Cause.** The failure ended the grant, and the next one was limited by the new quota.

**Fix.** A writer that resumes an unfinished grant gets the size that it asks for, up to that grant's own limit. That covers
a new and a lowered limit too. A recall before the rename would not suffice, because a writer can return its layout with
unsaved writes.

A client that is cut off has [its own entry](cutoff-loses-quota-reservation.md).

**Tests.** `access/move-into-quota-discards-writes` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
