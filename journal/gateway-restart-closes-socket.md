# A gateway's restart closed its NFS socket

**Found by.** The independent test of the operator's tools.

**Symptom.** The gateway's unit reserves a descriptor store, but the gateway never used it.

**Cause.** Only the MDS called `activation.Listen`.

**Fix.** The gateway calls it too. No other unit has a descriptor store.

**Cost.** None.

**Tests.** `operator/gateway-restart-closes-socket` failed in 2 of 2 runs before the fix, and passed 3 of 3 with it. The script implements
the descriptor store; systemd itself did not run.
