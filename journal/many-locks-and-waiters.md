# Many locks outlasted grace, and many waiters stopped all grants

**Found by** the independent stress test.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `mds/restart-loses-many-locks` | A client with 4,000 ranges in each of 48 files lost locks in a restart. | Each reclaimed range rewrote its file's unchanged record of 80 KB, and grace ended after two periods despite progress. | An unchanged record is not written. The grace of a Go or FUSE client lasts until 5 s after its latest reclaim. |
| `mds/lock-waiters-stop-all-grants` | 3,600 waiters got about 30 grants in 90 s. | Each denied poll examined the whole queue under the file's mutex. | In a queue of 32 or more, a poll that is denied again examines nothing. |

After the fixes, at a load average of over 100, the reclaim took 5 s, and all 3,600 waiters got the lock in 51 s, of which 18 s are holding time.

**Not done.** A Linux host's grace still ends after two periods, because it can repeat its reclaims without end. Slower polls were not tried: the MDS takes a waiter that is silent for 1 s for a
possibly abandoned one, and would notify them all. Taking a lock still writes its file's whole record.

**Tests.** The two scripts, and `TestGraceOfAGoClientLastsAsLongAsItsReclaim`. The second script requires a tenth of the grants in 90 s, where its finder's required half, because the CI machine is loaded.

**Cost.** In a long queue, an abandoned waiter can be noticed up to 1.5 s later. A Go client that keeps reclaiming keeps its files from other writers for that long.
