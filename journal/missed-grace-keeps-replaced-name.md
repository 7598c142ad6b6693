# Linux reached a replaced file that was kept for a dead client

**Found by.** The independent test of the server fixes.

**Symptom.** With default mount options, a Linux host's `chmod`, `truncate` and `setxattr` by name changed a file that a rename had replaced during grace. `link` gave `ENOENT`.

**Cause.** An [expired open](expired-lease-loses-deleted-file.md) kept the file handle valid for every client, and only `ESTALE` makes Linux look up a cached name again.
The expired opens of a missed grace period extended that to unrelated files, which was a regression.

**Fix.** `PUTFH` gives a Linux client `ESTALE` for an unlinked file that only the expired opens of other clients keep.

**Unchanged.** The handle stays valid during grace, while any client has the file open, and for the client that has the expired open, because it may have to
open the file again. The [limit of Linux's name cache](../docs/linux-client.md) applies there.

**Cost.** One more check in `PUTFH` for an unlinked file.

**Tests.** `linux/missed-grace-keeps-replaced-name` failed 3 of 3 runs before the fix, and passed 6 of 6 with it.
