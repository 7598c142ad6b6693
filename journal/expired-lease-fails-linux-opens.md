# After its lease expired, Linux lost deleted and read-only files

**Found by.** The independent test of the clients.

**Symptom.** Open, deleted files gave `EBADF`, although the MDS had kept them. The writer of a file with mode 444 got `EIO`.

**Cause.** The MDS took the OPEN that restores a descriptor for a new one, and checked the file's name and mode.

**Fix.** It skips the name check, and the mode check for the owner, if the OPEN has [the form of a recovery](rename-fails-state-recovery.md)
and an expired lease had the file open. The form alone would exempt every open of a mount from before the upgrade.

**Cost.** None. The record of expired opens lasts an hour.

**Tests.** `linux/expired-lease-fails-deleted-linux-file` and `linux/expired-lease-fails-read-only-linux-file` each failed in 1 of 1 runs
before the fix, and passed 3 of 3 with it, one on Linux 6.1.

**Regression.** At first any host's expired open counted, so a mount from before the upgrade appended to a removed file. The open must now be that host's own.
`linux/expired-open-exempts-other-host`, from the independent test of this fix, failed there and passed 3 of 3 with this.
