# A pending write-back made other changes unkillable

**Found by** an independent test of the clients, on Linux 6.12 during an outage.

**Cause.** Before Linux 6.16, each change waits for earlier write-backs. That wait preceded the handler, and so its check for a fatal signal. No other wait does.

**Fix.** The wait makes that check every 200 ms, and then refuses the request without running it. It costs nothing else.

**Test.** `client/write-back-makes-changes-unkillable` failed 1 of 1 runs before, and passed 3 of 3 after.
