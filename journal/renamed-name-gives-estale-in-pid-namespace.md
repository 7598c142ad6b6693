# A moved directory gives `ESTALE` on a mount in its own PID namespace (open for `O_PATH`)

**Found by** the independent test of the [second fix for renames](rename-succeeds-on-two-hosts.md). Six jobs used names that another host had just renamed.
The first fix had it too: 19 of 1,946 calls failed.

**Cause, by reading.** Another job's change blocks the probe of the directory's lock, so a caller that is no rename gets a placeholder, whose `O_PATH` descriptor
is useless. The kernel can also fail twice to move the dentry, and the mount cannot tell which caller must wait for that move.

**Fixed for files.** A placeholder answers `stat`, and waits for the probe before the call is repeated. A GETATTR of a file that is not open shows that
its LOOKUP was no rename's. Only an `O_PATH` descriptor can send one without a LOOKUP.

**Failed attempt for directories.** The same evidence left 2 to 4 errors in 3,600 calls, but let 6 of 1,101 renames succeed without effect
(`history/rename-of-open-directory-succeeds-twice`). It was withdrawn.

**Fixed for path walks.** The pending move was recorded for the thread, and another caller with the same ID 0 consumed it. It is now recorded in the new
parent, whose permission check precedes the repeated LOOKUP. Other such checks of that parent wait for the move too, for at most 5 s.
`client/moved-directory-gives-estale-in-pid-namespace` failed 12 of 60 opens before, and passed 2 of 2 runs after.

**Still open: `O_PATH`.** That open keeps the placeholder, and its `fstat` fails. Answering it would let `chdir`, which sends the same requests, enter the placeholder.
**Tried:** a wait of 5 s for the probe in a directory's LOOKUP. Three runs had 1, 1 and 5 errors in only 130 to 169 calls, and it was withdrawn.
`client/renamed-name-gives-estale-in-pid-namespace` is the expected failure: 11 of 1,149 and 8 of 747 calls, all with `O_PATH`.
