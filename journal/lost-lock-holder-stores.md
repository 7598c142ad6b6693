# A host that had lost its lock could still store through a mapping

**Found by** the independent test of the clients: once a new open had mapped the file, the expired holder's stores overwrote the new holder's record.

**Cause.** The kernel sends each write-back through the open of the newest mapping, and the mount checked only that open.

**Fix.** Write-backs are refused while any open of the file for reading and writing has lost its lock.

**Cost.** A page does not show whose stores it holds, so those of a new open fail with `EIO` too, until the [holder is closed](lost-lock-discards-later-stores.md).

**Test.** `client/lost-lock-holder-stores` failed 1 of 1 runs without the fix, and passed 3 of 3 with it.
