# rmdir on Linux removed a file

- **Found by** the earlier [study of the Linux client](linux-close.md#what-no-server-can-do). Another host had replaced the directory by a file.
- **Cause:** Linux checks the type in its cache, and sends the same REMOVE for both types.
- **Fix:** the MDS remembers recently removed names with their type, and which Linux hosts have resolved them since. Any other Linux host's REMOVE of a name that now
  has the other type gets `NFS4ERR_STALE`. `do_rmdir` and `do_unlinkat` then look the name up and check again. The earlier verdict that no fix exists looked only at the request.
- **Limit:** the MDS keeps the last 32,768 names of each type in memory, so a restart between the replacement and the `rmdir` loses the name. With `actimeo=1`, the host's
  cache ends about as soon. Refusing every REMOVE of an unknown name was rejected without being built, because Linux retries only once.
- **Cost:** one lookup for each Linux REMOVE, and one map entry for each removal or rename. Neither was timed.
- **Tests:** `TestLinuxLooksUpANameWithANewTypeBeforeItsRemoval` and `linux/rmdir-removes-file`.
