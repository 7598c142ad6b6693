# An open could not be killed during an outage

**Found by** the independent test of the clients: with both mirrors paused, a second `cat` of a changed file stayed in state D after SIGKILL.

**Cause.** Its open invalidated the pages, and that notification waits uninterruptibly for a page that the first reader has locked.

**Fix.** The notification runs in a goroutine, which keeps the file's revalidation lock. The request returns when its caller is killed.

**Test.** `client/open-unkillable-behind-read` failed 1 of 1 runs without the fix, and passed 3 of 3 with it.
