# `flock -w` did not time out during an outage

**Found by** an independent test of the clients.

**Cause.** After a handled signal, the mount asks for the lock once more without waiting for its holder. That request waited for the MDS. No other call ends at a handled signal.

**Fix.** It has 3 s, and the call then gives `EINTR`. The client undoes a lock that is granted later. It costs nothing else.

**Test.** `client/lock-timeout-waits-for-outage` failed 1 of 1 runs before, and passed 2 of 2 after.
