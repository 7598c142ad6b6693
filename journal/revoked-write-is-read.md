# A Linux host read a revoked writer's bytes

- **Found by** the simulation, in seed 30679001 of workload 0.
- **Symptom:** a reader, a writer and a data server are cut off from the MDS. The reader gets bytes that the writer wrote after its revocation.
- **Cause:** only the Go client can confirm a read with the MDS, and the data server did not know that it had missed a fence.

## Fix

Each probe renews a *lease* of 0.8 s. The MDS releases a revoked intent only after a fence of each mirror or the end of its lease. A read
handle returns no data of an object that was written after the end of the handle's lease.

- Writes need no lease, so Linux still saves data during an MDS outage. Reads of objects that nobody has written since need none either.
- Each connection starts a new lease, which covers only newer handles. Otherwise an old handle would work again between the
  reconnection and the fence.
- The end is stated by the data server's clock, so a delayed probe extends nothing. It counts from the latest confirmation of the
  Raft term, so neither does a deposed leader.
- A read waits for a renewal until 2 s after the last probe, so a late probe costs no layout.
- A revocation now also fences a mirror on a slow disk, because that server keeps its lease.

**Cost:** a revocation with an unreachable mirror ends up to 0.8 s after the last probe or the start of the term. During an MDS outage, a
reader of a file that another host keeps writing waits. After a reconnection, it needs one new layout.

**What remains:** a hypervisor's pause that stops all of a data server's clocks leaves it the rest of its lease. The Go client therefore
still confirms its reads.

## A regression

The independent test of this fix found that a mirror refused reads in every MDS outage once a fence had compared it with a baseline. That fence
erases the write time, which counted as late for all handles. It now does so only for those from before the fence.
`ds/repaired-idle-file-waits-for-mds` failed 4 of 4 runs before, and passed 3 of 3 after.

## Tests

`TestLinuxReadReturnsNoWriteOfARevokedWriter` was the expected failure, and passed 6 of 6 runs. It uses a scripted Linux client. The seed
has the same schedule up to the read, and passes. The oracle's exemption for a Go client with an expired lease is removed.
`TestOnlyReadsOfNewWritesNeedTheMetadataServer` covers the outage.
`linux/cut-off-reader-gets-revoked-write` has a real kernel as the reader and as the writer. At 573aadc it read the revoked write, and with the fix it passed 3 of 3 runs, one of them on 6.1.

The lease at first hid the mutant without the Go client's confirmation. `TestReadReturnsNoWriteOfARevokedWriter` now gives the servers
leases that never end, so it tests that confirmation alone again.

At `9bb481c`, 3 million new schedules of the simulation, from seed 60,000,001 and spread over its seven kinds, had no violation.

## Stopped clocks

`TestLinuxReadReturnsRevokedWriteWhileClocksAreStopped` shows the remaining case. A data server whose clocks have all stopped has the same state as one that has not been paused, and Linux
confirms no read with the MDS. Only a call to the MDS for each read of a file with a writer could tell, which would end direct reads of such files. That was not built.
