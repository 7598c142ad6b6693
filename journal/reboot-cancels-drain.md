# The reboot procedure canceled a drain

**Found by.** The second independent test of the operator's tools.

**Symptom.** After `maintenance` and `active` for its host, a drained disk received half of the new files.

**Cause.** Both commands overwrote the state of every disk.

**Fix.** `maintenance` leaves draining and dead disks as they are, and fails if no other remains. For a host with any other
disk, `active` leaves them too.

**Tests.** `operator/reboot-cancels-drain` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.

The first version protected them only while a disk was in maintenance, so a second `active` canceled the drain:
`operator/repeated-active-cancels-drain`.
