# The promise check after the cache, forwarders and defragmentation

The author of this check wrote none of the product code. The method is in [guarantees.md](../docs/guarantees.md).

## What the checker did not reach

| New path | Gap | Change |
|---|---|---|
| Forwarders | They need three data server hosts. A local cluster had one, so no local run had used a forwarder. | `--separate-hosts`. It is off by default, because on one machine a forwarder only adds a hop. The report counts forwarded connections. |
| Forwarders | A partition from the MDS left them reachable, and their calls counted as evidence against a mirror. | The checker recognizes such a connection by its first call, and cuts it with the MDS. |
| Cache | Go clients checked only cached names. | A third of their lookups in `names` use a listing. `shared` and `large` look up the size. |
| Defragmentation | It needs a quiet store, and the audit followed the load at once. | `--audit-delay`. A build with an added log line counted 162 rounds in seed 9505. |
| Two members of three | None: `availability` covers it. | |

The size lookup broke every run through Linux mounts, which I had not tried; `144ccf5` fixed that.

Two planted cache bugs were caught by `namespace`: a lease that never expires (seed 9510, after 29 s), and ignored
invalidations of attributes (seed 9511, after 2,871 calls).

Still open:

- The checker wraps its Go clients' connections, so they use no event loop. Only its mounts and `bench nightly` do.
- No fault is aimed at a running defragmentation. No metric shows one, so the final runs cannot prove that it ran.
- The checker skews no clock, and no test case kills a writer whose writes are all saved and then watches the mtime.

## Runs on one machine

Unless stated, a Go seed has 200 clients, 12 data servers and `--faults all`. A FUSE seed has 100 clients and two mounts, kills
and pauses servers, pauses mounts, and loses no disk. Even seeds have 3 mirrors, multiples of 3 have one member, and seeds that are 0 or 1
modulo 4 have forwarders. Each batch has 20 Go and 10 FUSE seeds of 120 s, 5 of each with the default timeouts, on 4 cores each.

| Commit | Seeds | Result |
|---|---|---|
| `e7120dc` with the changes above | 9500 (70 s), 9505 (FUSE, 90 s) | Passed |
| `d5c1efc` | 9508, 9509 (90 s) | Passed |
| `fb1fc1c` | 9510 (100 clients, 60 s), 9512 (FUSE, 90 s) | Passed |
| `6e14cd6` | 9513 | Passed |
| `6e14cd6` | 9514: `--faults mds-restart --separate-hosts`, 300 clients | **Failed** with 171 order violations. The benchmark's disconnected clients had stayed connected through forwarders. The seed passes with `385d4c1`, which changes no check. |
| `84e1c75` | 9520 to 9549 | 30 passed |
| `fab5fce` | 9550 to 9579 | 30 passed |
| `d5fca35` | 9640 to 9669 | 29 passed. 9641 **failed** `namespace`. |
| `d09b337` | 9700 to 9729 | 30 passed |

In seed 9641 an exclusive create returned `EEXIST`, although other clients had seen, renamed and linked the file that it created.

| Second | Event |
|---|---|
| 44.31 | The client sends the OPEN, which commits. |
| 44.35 | The leader is killed before the reply. |
| 44.56 | The retransmission gets `NFS4ERR_BADSESSION`. That turns the replay record into a [note](exactly-once-across-restart.md#limits) for two lease periods, here 8 s. |
| 44.64 | The client is cut off for 7.9 s, before it has repeated the OPEN. |
| 52.60 | It repeats the OPEN, which finds another client's file under that name. |

The cause is inferred from these times, and was not reproduced on a cluster. `035220a` has the same lifetime, in the call of `loadInterruptedCreates`.
With the defaults it takes a partition of 180 s that starts within that recovery. `d09b337` keeps the note as long as a replay record.
Linux keeps the short lifetime: it reuses its open-owners, so an abandoned note would capture a later create of that name.

## Runs on separate machines

Three members, six data servers and two load hosts, each with one Go checker and one through two mounts. Two mirrors; recall 2 s,
lease and grace 36 s, dead server 30 s. The clients used forwarders.

`84e1c75` ran for 30.5 minutes: 43 power losses of one node or of a whole role, 38 partitions, 25 pauses, a wiped data disk, the leader's
wiped disk, and the replacement of a data server's and a member's machine. Twice every server lost power, and one member and one data server
stayed down for 42 s. Writes were saved in every 10 s of those periods. The longest call of the run took 17.7 s.

| Seed | Minutes | Calls | Saved writes | Result |
|---|---|---|---|---|
| 9618 | 19.6 | 929,055 | 146,763 | **Failed** `identity`: the mtime moved by 26 ms |
| 9619, mounts | 30.5 | 1,547,686 | 251,073 | Passed |
| 9620 | 17.2 | 806,230 | 126,477 | **Failed**: 45 ms |
| 9621, mounts | 27.5 | 1,482,256 | 243,890 | **Failed**: 40 ms |

A failed checker skips its final audit. In each failure `explain` showed `client lost` and a fence after the last saved write. The MDS took
a mirror's write time after the ctime for an uncommitted write, and so compared two machines' clocks. One machine cannot show that.

| Commit | Run | Result |
|---|---|---|
| `fab5fce` | Seeds 9700 to 9703, 5 minutes: 12 power losses, 6 partitions, 5 pauses | Passed, although it had the fault |
| `fab5fce` | Seeds 9718 and 9719, 45 s without server faults, data servers 200 ms ahead | Passed. I had expected the skew to suffice, but the crash at that moment is rare. |
| `fab5fce` | With that skew: write, sync, `stat`, abort the client, reconnect under its name, `stat` | **The mtime moved** in 5 of 5 trials, by 39 to 62 ms |
| `d5fca35` | The same steps, data servers 100 ms ahead | Unchanged in 10 of 10 |
| `d5fca35` | Seeds 9800 to 9803 with that skew, 4 minutes: 14 power losses, 8 partitions, 1 pause | Passed, 617,741 calls |

The directed trials are thus the evidence for the fix, `01452aa`; short checker runs miss the fault. The fix tolerates 1 s of skew.
More brings the fault back, and a dead writer's unsaved write within 1 s of the last change now keeps the old mtime. Comparing the mirror's
last write with the committed receipt would need no clock. **The 30 minutes have not been repeated on the fix.**

## The nightly run at lab counts

`bench nightly --clients 1200 --open-files 25000 --data-servers 90 --grace-period 15s` offers 60,000 writes/s of 4 KiB, one commit each,
through an MDS restart. The two commits alternated on an otherwise idle machine with 32 cores. Stolen time is the CPUs' wait for the host.

| Members | Commit | Stolen, s | Saved writes/s | p99, ms | Longest stall, ms | Reclaim, ms | Unreclaimed intents | Repaired files |
|---|---|---|---|---|---|---|---|---|
| 1 | `035220a` | 4 | 59,613 | 455 | 1,269 | 377 | 26 | 138 |
| | | 2 | 59,894 | 479 | 1,364 | 425 | 30 | 142 |
| | | 1 | 59,880 | 365 | 1,017 | 399 | 20 | 132 |
| | `84e1c75` | 8 | 59,890 | 479 | 1,287 | 284 | 20 | 132 |
| | | 1 | 59,873 | 332 | 834 | 270 | 20 | 132 |
| | | 1 | 59,889 | 303 | 898 | 344 | 20 | 132 |
| 3 | `035220a` | 137 | 44,220 | 13,500 | 15,855 | 684 | 105 | 217 |
| | | 99 | 51,528 | 9,830 | 12,477 | 516 | 130 | 242 |
| | | 1 | 58,900 | 2,654 | 5,423 | 483 | 59 | 171 |
| | `84e1c75` | 152 | 54,305 | 6,816 | 9,476 | 555 | 20 | 132 |
| | | 2 | 59,819 | 827 | 2,018 | 404 | 20 | 132 |
| | | 2 | 59,806 | 664 | 1,703 | 401 | 20 | 132 |

No run had a wrong byte, an error, an order violation or a repaired clean file. The injected faults account for 20 unreclaimed intents and
132 repairs. With one member the ranges of the stall overlap. With three, only runs with similar stolen time compare.

## The check after the trash, exact quotas and the kernel's cache

### New checks

| Promise | Load | Planted bugs that it caught |
|---|---|---|
| `fallocate`, `SEEK_DATA`, `SEEK_HOLE` | Further calls in `shared`, `private` and `large` | An allocation that truncates; a false hole; a seek that skips one byte |
| `RENAME_NOREPLACE` | In `names`, also through mounts | An ignored flag |
| Exact byte quotas | `quota` | An early `EDQUOT`; a limit that is a few bytes too high |
| Trash | `trash` | A deletion that runs twice; a restore that a lookup does not see |
| `ok-to-stop` | The fault `ds_approved_stop` | Approval of everything (seed 11115, as `liveness` after the timeout) |
| The kernel's cache | Mounts list directories, and an observer only reads | "Answer GETATTR before a stale entry expires" (seed 11152, after 7,055 calls) |

The first four rows are in `TestPlantedClientBugsAreCaught`. The 14 checker entries of `test/mutation` are still detected.

- Four other mutants of the kernel's cache were **not detected** in six runs (11111, 11151, 11153 to 11155, 11157). They withdrew an
  entry without a revocation, or had a timeout of 500 ms together with a longer lease, with both timeouts started at once, or with both.
  A directed script paused a mount, changed names on another, and made 720 calls on the first. No call returned during the pause and none
  was stale, but two of those mutants behaved the same. So no planted bug shows that the checker would see staleness that needs a pause.
- Linux mounts run none of the new calls.
- With `--faults external`, `EDQUOT` for accepted bytes counts as the error of an expired lease, so only `--faults all` checks it.
- After a violation, `names` went on making calls with an ended context. Each has an unknown outcome, so the search took its whole
  minute. The loop now stops.
- The first planted trash bug, a purge, was missed. The checker gave no verdict below 20% of free space, and the disk had less.
  It now excuses only a missing entry, below 16%.

### Runs on one machine

| Commit | Runs | Result |
|---|---|---|
| `5c8a414` to `6fdd945`, without the new checks | 12 seeds from 11000 to 11016: 63 clients, 60 s, half through mounts | Passed |
| While the checks were written | 11101 to 11105, 11109; 11156 with a mount paused every second | Passed |
| `d569f49` to `683b881` | 15 seeds from 11020 on: 63 clients, 90 s | **11022 failed** |
| `9ab6338` | 11160 to 11163, with 60 `quota` groups | **11161 failed** |
| `23b10be` | 11300 to 11335: 20 Go and 10 FUSE seeds with 200 clients for 120 s, and 6 with 60 `quota` groups | **11311, 11322 and 11333 failed** |
| | Linux seeds 10200 to 10209, 120 s | Passed |
| `98615ab` | 11400 to 11459: 35 Go, 20 FUSE and 5 `quota` seeds | **11407, 11410, 11412 and 11416 failed** |
| | Linux seeds 10210 to 10219 | **10214 failed** |
| `e7679c1` | 11600 to 11639: 25 Go and 15 FUSE seeds | Passed |
| | Linux seeds 10220 to 10229 | **10226 failed** |
| `f4d7acb` | 11700 to 11729: 20 Go and 10 FUSE seeds, of which 5 and 3 had the default timeouts | Passed |
| | Linux seeds 10230 to 10239 | Passed |

From `23b10be` on, each run had its own 4 cores. No run read a wrong byte. The causes below are those that the authors of the fixes found.

| Seeds | Violation | Fix |
|---|---|---|
| 11022, 11161 | After an MDS restart, `close` gave `EDQUOT` for a write that the quota had accepted. | `683b881` |
| 11311 | `fstat` gave `ESTALE` for a deleted file, on a mount that was paused beyond its lease. That is documented, so the checker was wrong. | `46f7fdf`, `3504692` |
| 11322 | An open of a name that always existed gave `ESTALE`, because the lease expired during it. | `98615ab` |
| 11333 | A leader stalled by itself. A writer took 3.7 s to reach the next one, lost its reserved grant, and got `ErrDataLost`. Why about 45 clients were that slow was not traced. | `5f6297d` |
| 11410, 11412 | An exclusive create ran twice on a mount that was paused beyond its lease: the kernel repeats an open that gets `ESTALE`. | `35c88eb` |
| 11416 | `ErrAppendInterrupted` for a client that was cut off from one data server, probably its forwarder. | `e7679c1` |
| 11407 | `ErrDataLost` for an appender that was never cut off, after two kills of all servers within 1.5 s. | **None.** See [the write-back record](write-back.md). |
| 10214 | A Linux host's call that saves did not return within 3 minutes, although all servers were up. It began during a data server's restart, and the MDS logged an interrupted flush. | `5014515`, for an inferred cause. Seed 10226 hung in a save too. With 2 failures in the 30 seeds before it, 10 passes are weak evidence. |

In 33 of the 38 Linux seeds that passed, a truncate took 80 to 108 s. That was not traced.

### Simulation

Each seed runs six kinds of schedule.

| Commit | Seeds | Failures |
|---|---|---|
| `23b10be` | 20,000,001 to 23,333,600 | **6**: a torn append (21998712, 23171156, 23234324; fixed by `63d537a`), read data that disappeared (20579777; `7ae2a12`), a lost saved byte (20802405, 21631101; `1c7adfd`) |
| `1c7adfd` | 30,000,001 to 33,336,000 | **13**: 11 errors of a connected client (`402d50b`), and two reads of a revoked write. The oracle now [exempts](test-change-reviews.md) 30074167, and **30679001 still fails**. Both fail on `23b10be` too. |
| `e7679c1` | 40,000,001 to 41,000,000 | **2** errors of a connected client: 40387426, 40760621 |
| `f4d7acb` | 50,000,001 to 51,000,000 | None |

### Runs on separate machines

The 11 machines and timeouts were as above, with 90 clients for each of the four checkers. One load host's directories had 3 mirrors. The clocks were off by
up to 3 s on data servers, 0.3 s on members and 1.5 s on a load host. Each run lost a data disk and a metadata disk, and later a data server's and a member's
machine at the same time. Each load host paused one of its mounts for 0.15 to 0.55 s about every 3 s.

| | `23b10be`, seeds 11218 to 11221 | `1c7adfd`, seeds 11532 to 11535 |
|---|---|---|
| Duration | 31.5 minutes, of which about 5 had no server fault | 30.5 minutes |
| Power losses; partitions; pauses of servers | About 45; 42; 22 | About 52; 47; 21 |
| Calls, of which through mounts; saved writes | 7,136,109; 1,995,643; 1,116,621 | 6,073,446; 1,710,416; 956,622 |
| Accepted lease errors; longest call | 5; 41 s | 18; 45 s |
| Result | All four passed | All four passed |

Five product changes followed `1c7adfd`: `35c88eb`, `e7679c1`, `5014515`, `e217fc6` and `402d50b`. **Neither this run nor the one at lab counts
was repeated on them.**

### The nightly run at lab counts

The command is the one above, on the product code of `1c7adfd`. All six runs had no wrong byte, no error, no order violation, exactly
20 unreclaimed intents and 132 repaired files, and no report without an injected fault. Only the two runs with little stolen time kept the rate.

| Members | Stolen, s | Saved writes/s | p99, ms | Longest stall, ms | Reclaim, ms |
|---|---|---|---|---|---|
| 1 | 384 | 44,710 | 13,238 | 15,659 | 605 |
| | 167 | 46,227 | 12,452 | 15,135 | 386 |
| | 3 | 59,935 | 324 | 921 | 292 |
| 3 | 287 | 39,583 | 15,073 | 17,386 | 983 |
| | 60 | 54,012 | 7,930 | 10,796 | 767 |
| | 3 | 59,838 | 573 | 1,337 | 426 |
