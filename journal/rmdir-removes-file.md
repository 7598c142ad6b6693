# rmdir on Linux removed a file

- **Found by** the earlier [study of the Linux client](linux-close.md#what-no-server-can-do). Another host had replaced the directory by a file.
- **Cause:** Linux checks the type in its cache, and sends the same REMOVE for both types.
- **Fix:** the MDS remembers recently removed names with their type, and which Linux hosts have resolved them since. Any other Linux host's REMOVE of a name that now
  has the other type gets `NFS4ERR_STALE`. `do_rmdir` and `do_unlinkat` then look the name up and check again. The earlier verdict that no fix exists looked only at the request.
- **After a restart:** the MDS keeps the last 32,768 names of each type in memory, so a restart between the replacement and the `rmdir` lost the name. A REMOVE now also gets `NFS4ERR_STALE` if its
  host has neither resolved the name nor fetched the directory's change attribute in this term. Silly-renamed files are exempt, because Linux does not repeat their REMOVE.
  `linux/rmdir-after-restart-removes-file` failed its one run before, and passed 5 of 5 after, one on 6.1. Linux retries only once, so a second restart within that retry gives `ESTALE`.
- **Cost:** one lookup for each Linux REMOVE, and one map entry for each removal or rename. Neither was timed.
- **Tests:** `TestLinuxLooksUpANameWithANewTypeBeforeItsRemoval` and `linux/rmdir-removes-file`.
