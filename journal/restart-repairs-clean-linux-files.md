# A restart repaired Linux hosts' files that needed nothing

**Found by** the independent test of reclaims, and the review of the manual.

| Trigger | Cause | Fix |
|---|---|---|
| A relayed write is in progress. | The MDS holds that intent itself, and never reclaims. | Its mirrors are fenced and compared. A difference, or any other evidence, adds the missing reclaim, so the repair is then the same as before. |
| A direct host closes the file during the outage. | Linux reclaims no open that it is closing. | A CLOSE on the lost session marks the intent. If the host completes its reclaim without that file, the file is only verified. |

Until the comparison ends, the file counts as undecided, so locks, clones and snapshots wait for it as they did for the repair's choice of a source.

**New bug.** Without evidence, such a file is in no stored queue. If its server was still connecting when the intent was loaded, and was admitted before the scheduler began to watch
the servers, nothing planned it again. `TestInterruptedWriteThroughMDSIsRepairedDuringGrace` showed that in 3 of 3 runs. The scheduler now begins with one pass over the files in memory.

**Rejected.** The independent test suggested storing the CLOSE as `Intent.IsClosed`. The host may have a second open of that file, and other hosts' opens would then no longer end its hidden writes.
The mark is therefore only in memory, and only decides that verdict.

**What remains.** Linux sends no CLOSE on the lost session once it has learned of the restart, or while all its slots are busy. Such a file cannot be told from one whose
reclaim is missing, which RFC 9737 requires to be repaired. That repair copies only blocks that differ.

**Tests.** `TestRestartDuringRelayedWritesRepairsNoEqualMirrors` failed 2 of 2 runs before. `history/close-in-outage-counts-as-missing-reclaim` was an expected failure.

**Cost.** An interrupted relayed write no longer counts in `unreclaimed_intent_count`. The speed was not measured.

## A missed probe

A data server that misses its probes loses the files that are being written to it, although it may return a moment later: `mds/missed-probe-repairs-open-file`.
Until it returns, it equals a hung server. Linux never reports one, and a blocked writer must get another mirror within the stall target, so the MDS cannot wait for the answer.
Once that writer has continued, the mirrors do differ. If the server returns before that, the repair already compares the digests and copies nothing. No other rule was tried.

`rotate-key retire` invalidates the handles of older layouts, whose writes then fail. A direct Linux host reports that, and a FUSE mount did not: `mds/key-retirement-repairs-open-file`. Recalling those layouts at `activate` was not tried.
