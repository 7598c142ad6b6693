# A new mount accepted the MDS of the second release

**Found by** the third independent test of the operator's tools, as a lead.

**Cause.** The mount recognized only the first release, by a missing operation.

**Fix.** The MDS states an implementation ID in EXCHANGE_ID, and a mount refuses a server without one.

**Test.** `operator/new-mount-accepts-older-mds` failed 1 run of 1 before the fix, and passed 1 of 1 with it.

**Cost.** The MDS must be upgraded before the mounts.
