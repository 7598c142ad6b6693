# Earlier stores through a mapping replaced an explicit mtime

**Found by** the independent test of the clients: after stores, `futimens`, `munmap` and `close`, the mtime was the time of the save.

**Cause.** The change of attributes saved only what the client held. The dirty pages arrived later, as new writes.

**Fix.** The mount has the pages written back first.

**Test.** `client/mapped-store-resets-mtime` failed 1 of 1 runs without the fix, and passed 3 of 3 with it.

**Cost.** Setting an mtime waits for the write-back of mapped pages.
