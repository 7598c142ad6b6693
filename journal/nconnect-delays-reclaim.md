# With nconnect, a recall on a lost session delayed the reclaim

- **Found by** the independent test of [that recall](restart-beside-paused-server-hangs-linux-write.md), of which the delay was a regression. The reclaim took 62 s, and calls at the hung server could stay pending.
- **Cause:** only one connection has a backchannel. We infer that Linux closes any other that gets a callback, and retransmits its request there, which caused the next callback.
- **Fix:** each request causes at most one failed recall. Its PUTFH then gets `NFS4ERR_DELAY`, so Linux sends a new request, which takes the next connection.
  After 15 s the host gets `NFS4ERR_BADSESSION` in any case, so that it reclaims within its grace period.
- **Elsewhere:** other callbacks use only connections that the host has bound.
- **Cost:** none without a hung server.

| Connections | Before | After |
|---|---|---|
| 4 | Passed 3 of 3; two took 86 and 88 s | Passed 4 of 4 in 24 to 35 s, two on 6.1. The one reclaim that was timed took 2 s. |
| 16 | Failed 2 of 2, with reclaims of 92 and 124 s | Failed 1 of 3. The two others had a timeout of 65 s, and reclaims of 2 s. |

`TestReclaimWaitsForTheConnectionWithTheBackchannel` fails without the fix.

**What remains:** the host chooses the connection, and doubles its delay with each retry. An asynchronous request keeps its connection, and a lease renewal is not repeated.
The search can thus fail, so `linux/restart-beside-paused-server-hangs-nconnect` and its variant with 16 connections are intermittent failures.
