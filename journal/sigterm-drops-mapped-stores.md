# SIGTERM of a mount lost dirty mapped pages

**Found by** the independent test of the clients: the mount exited with status 0, and 1 MiB of stores was gone.

**Cause.** A lazy unmount writes no page back, and the client saves only what it has received.

**Fix.** After the unmount, the mount invalidates the pages of each file that is open for reading and writing. A failure or a timeout of 30 s gives status 1.

**Test.** `client/sigterm-drops-mapped-stores` failed 1 of 1 runs without the fix, and passed 3 of 3 with it.

**Cost.** The exit of a mount can take 30 s longer.
