# A hybrid store watched only its SSD

**Found by.** The independent tests of the data path and of the manual's contracts.

**Symptom.** With a hung hard disk, an append of 5 bytes waited without end, and the server stayed online. A hard disk with 300 ms for each request was never marked slow.
A first start also put the log and the index into the mount point of an SSD that was not mounted.

**Cause.** The sync latency came from the log, which is on the SSD. Only a write of extents revealed a hang. The check of `/etc/fstab` covered only `directory`.

**Fix.** A hybrid store writes and syncs one block on the hard disk each second, between two batches of extents, and reports the higher latency of both devices.
It corrects for reads as the log does. `fast-directory` gets the check of `/etc/fstab` too.

**Rejected.** Timing the batches of extents: their duration grows with the load, and a store with only small writes and reads has none.

**Cost.** One sync of the hard disk each second, as a store without an SSD has. A batch of extents can wait for it. Not measured.

**Tests.** `ds/fast-directory-hides-hung-disk`, `ds/fast-directory-hides-slow-disk` and `ds/fast-directory-ignores-unmounted-disk` fail on 4edff959.
