# A stall of the MDS's disk counted against clients

**Found by** two independent tests of the metadata server.

| Script | Result at 573aadc |
|---|---|
| `mds/disk-stall-discards-writes` | After a stall of 4 s, 7 of 16 connected writers got `EIO`, and 7 accepted records were missing. |
| `mds/commit-stall-in-grace-loses-lock` | A stall that outlasted the grace period gave the lock of a connected holder to another host. |

**Cause.** A client takes its next step only after a reply, and every reply waits for the log. The deadlines of reservations, recalls and grace stopped
during a pause of the process, but not during one of the log.

**Fix.** The leader waits for the log every 200 ms, and counts each wait beyond 100 ms as a pause (`mds/commitstall.go`). That also covers a slow
quorum. Starting the reservation's timer only once it is durable was rejected, because it leaves the recall and grace timers, and a stall that begins later.

**Cost.** Under a slow log, a dead client delays others for longer. An idle leader of three members confirms its term five times a second.

**Tests.** Each script failed 1 of 1 runs at 573aadc. The first passes 2 of 2, and the second 1 of 1. `TestCommitStallCountsWhileItLastsAndStays` covers the measurement.
