# Each failover restarted the dead-server timeout

**Found by** the independent test of the metadata server. With a failover every 7 s and a timeout of 10 s, a lost server was never
declared dead, and its idle files kept one copy.

**Cause.** The start of an outage was only in the leader's memory.

**Fix.** The server's record accumulates the time for which leaders have found it unreachable (`serverregistry/outage.go`). A stored start
time was rejected: after a power loss of the whole cluster, it would count the time in which no leader could observe the server.

**Cost.** One small record a second for each offline server, until it is dead. A change of leader loses at most a second of the outage.

**Test.** `mds/restart-postpones-rebuild` failed 1 of 1 runs at 573aadc, and passes 1 of 1.
