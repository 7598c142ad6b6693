# Many locks outlasted grace, and many waiters stopped all grants

**Found by** the independent stress test.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `mds/restart-loses-many-locks` | A client with 4,000 ranges in each of 48 files lost locks in a restart. | Each reclaimed range rewrote its file's unchanged record of 80 KB, and grace ended after two periods despite progress. | An unchanged record is not written. The grace of a Go or FUSE client lasts until 5 s after its latest reclaim. |
| `mds/lock-waiters-stop-all-grants` | 3,600 waiters got about 30 grants in 90 s. | Each denied poll examined the whole queue under the file's mutex. | In a queue of 32 or more, a poll that is denied again examines nothing. |

After the fixes, at a load average of over 100, the reclaim took 5 s, and all 3,600 waiters got the lock in 51 s, of which 18 s are holding time.

A Linux host can repeat its reclaims without end, so its grace at first still ended after two periods. It now continues while the count of its stateids and locked ranges
reaches a new maximum every 5 s. `TestLinuxGraceLastsAsLongAsItsReclaimProgresses` checks both halves with a scripted host, and failed 2 of 2 runs before. No real host was that slow in a test.

**Not done.** Taking a lock still writes its file's whole record.

**Tests.** The two scripts, and `TestGraceOfAGoClientLastsAsLongAsItsReclaim`.

**Cost.** A Go client that keeps reclaiming keeps its files from other writers for that long.

## The waiters' second fix

**Found by** CI: on a loaded machine `mds/lock-waiters-stop-all-grants` got 19 grants in 90 s.

**Cause.** 18,000 polls a second saturate a slow MDS. Once a round of polls takes over 1 s, every waiter looks silent, so all are probed with a callback,
answer too late, expire and join the queue again. Each expiry and arrival examined the whole queue. The first waiter also expired before its request arrived, so nobody got the lock.

**Fix.**

- A request or expiry finds its waiter through a map and a binary search, and examines the first 32 waiters. The others share one examination in 50 ms. This replaces the first fix.
- Only the first 32 waiters for one lock are probed. Each expiry adds three, and a grant resets the limit.
- A Go or FUSE client's poll interval is 200 times the latency of its latest attempt, between 200 ms and 10 s.

Grants in 30 s, from single runs at load averages of 50 to 110. The MDS was bound to one shared core after the clients had connected, and for a quarter of a core also stopped for 60 ms of every 80.

| Version | One core | A quarter of a core |
|---|---|---|
| First fix | 1,474 | 7 |
| Bounded examination | Not measured | 21 |
| The same, with a poll interval of up to 800 ms | 3,298 | 17 |
| Bounded examination and probes, 200 ms polls | Not measured | 27 |
| All three | 3,499 | 643 |

At a load average of 146, a quarter of a core gave 856 grants in 90 s, against 4 with the first fix.

**Wrong guesses.** The examinations alone were taken for the cause. The first measurements restricted the MDS from its start, so the restriction had ended before the clients had connected.

**Not fixed.** A tenth of a core gave 32 grants in 90 s. Clients of an older release still poll every 200 ms. Waiters for different ranges each have their own probe limit.

**Tests.** `TestLongLockQueue`, and the script, which requires half of the grants as its finder's did.

**Cost.** A waiter behind the first 32 is notified up to 50 ms later. By calculation, 4,096 abandoned waiters for one lock expire in 5 s instead of 1 s.
After a slow attempt, a waiter that misses its notification polls up to 10 s later, and loses its position.
