# A moved directory gives `ESTALE` on a mount in its own PID namespace (open)

**Found by** the independent test of the [second fix for renames](rename-succeeds-on-two-hosts.md). Six jobs used names that another host had just renamed.
The first fix had it too: 19 of 1,946 calls failed.

**Cause, by reading.** Another job's change blocks the probe of the directory's lock, so a caller that is no rename gets a placeholder, whose `O_PATH` descriptor
is useless. The kernel can also fail twice to move the dentry, and the mount cannot tell which caller must wait for that move.

**Fixed for files.** A placeholder answers `stat`, and waits for the probe before the call is repeated. A GETATTR of a file that is not open shows that
its LOOKUP was no rename's. Only an `O_PATH` descriptor can send one without a LOOKUP.

**Failed attempt for directories.** The same evidence left 2 to 4 errors in 3,600 calls, but let 6 of 1,101 renames succeed without effect
(`history/rename-of-open-directory-succeeds-twice`). It was withdrawn.

**Test.** `client/renamed-name-gives-estale-in-pid-namespace` is an expected failure, with 13 errors in each of two runs of about 1,150 calls.
So is `client/moved-directory-gives-estale-in-pid-namespace` (12 of 60 opens), which shows the failed move alone. Time ran out before a fix for that was tried.
