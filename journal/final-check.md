# The promise check after the cache, forwarders and defragmentation

The tester wrote none of the product code. The method is in [guarantees.md](../docs/guarantees.md).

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
