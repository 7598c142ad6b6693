# Saving a file moved its ctime, and `git rebase` saw local changes

**Found by** the independent test of users' tools.

**Cause.** git records the result of `fstat` between its last write and `close`. The commit then set the ctime to the time of the
save. If that was in the next second, git took the file for modified.

**Fix.** The client shows the time of its last write as the ctime too, and the commit stores that time. It keeps a later ctime, such as
that of a `chmod`. A wrong client clock gives the time of the save, as for the mtime.

**Cost.** As with the mtime, a tool on another host that selects files by ctime must allow for the time between a write and its save.

**Tests.** `TestSaveDoesNotMoveTheChangeTime` fails at 573aadc. `user/git-rebase-sees-local-changes` passed 2 runs of 2.
