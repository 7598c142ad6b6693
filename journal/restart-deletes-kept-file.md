# A restart deleted a file that an expired open kept

**Found by.** The independent test of the last corrections.

**Symptom.** The returning host got `ESTALE`, as in 573aadc.

**Cause.** `releaseUnrepairableFiles` acted on the first `BlockedByNoSource`, which a restart of the only intact mirror causes.

**Fix.** A file counts as unrepairable only if each mirror with data is fenced on a running server, or is on a dead one. The repair decides that
when it records its blocker, because a later check could combine an old blocker with a server that has returned. Nothing else deletes a file because of a blocker.

**Cost.** A removed file whose servers are down keeps the cluster at risk until they return or are declared dead.

**Tests.** `mds/restart-deletes-kept-file` failed in 4 of 4 runs before, and passed 3 of 3 after, as did `operator/removed-lost-file-blocks-remove-server`.

**What remains.** The file is still deleted if those servers are declared dead and then return. The MDS cannot tell that from
[a loss](removed-lost-file-blocks-remove-server.md), after which `rm` must make the cluster healthy. Expected failure: `TestDeletedFileIsStaleAfterLeaseExpiryAndReturnOfDeadServers`.
