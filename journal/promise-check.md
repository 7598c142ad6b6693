# Recorded requests, checked against the promises

An independent test recorded 1,426,834 entries in 19 runs at ae3ff52, with 721 faults and 3,476 operator commands. The runs covered Go clients and
FUSE mounts, 1 and 3 members, 2 and 3 mirrors, shared failure domains, gateways, forwarders, quotas and root squash. **Later fixes are not
in this record.** Its checker detected 413 of 414 errors that were planted in clients' replies, and all 11 kinds in operators' results.

| Result | Promises |
|---|---|
| Broken | No zeros in place of data (`open-after-truncate-reads-zeros`), writers leaving a slow disk (`slow-host-blocks-writer`), F2 (`failing-target-slows-rebuild`), a true status (`hung-majority-of-disks-is-healthy`), `EIO` for lost data (`lost-file-blocks-locks`), [the order of lock waiters](dead-holder-reorders-lock-waiters.md), [the mtime](expired-lease-moves-mtime.md) |
| Held | P1, P2 without the durability of evidence, P3 without faults, P4 and P5; power loss, failure domains, damage, old and empty disks, and a full cluster; the other promises on file content; names, locks and attributes; the mirror count and a file's identity after repair; no errors through restarts, key rotations and unreachable mirrors; `ok-to-stop`, maintenance, drain, rebalance, `set-mirrors`, `evict` and `accept-unsaved`; the content of copies; backups of an idle cluster and orphans; restorable files; quotas; export rules and keys; `verify`, the metrics' privacy and `/readyz` |
| Not checked | F1, F3 and the lab's size; defragmentation and durable replies; dead writers' mtime and unmodified tools; the order, scope and waits of repairs; a start with one server down, overload and fairness; the Go client's time and memory limits and `Shutdown`; a mount's signals, namespaces and helper; the Linux client; `mv`, and the rights, atomicity and memory of `cp`; setup, member replacement and systemd; outdated metadata and the restore's report; the other promises of the trash; `quota set`; upgrades; the other promises on security and monitoring; the protocol |

An earlier test, from 573aadc to 02abe6a, recorded 1.39 million calls under 1,259 faults. It also ran two reclaim storms of 1,200 clients and 25,200 files,
whose 102,306 error reports were all acknowledged. It found [errors in outages](waiting-requests-fill-slots.md), [lost recalls](abandoned-change-runs-late.md),
[a downgraded lock](refused-lock-downgrades-held-lock.md), misfiled stale reports (F1, F3), [a change that ran twice](repeated-create-misses-moved-directory.md),
[errors on replaced names](replaced-name-gives-estale.md) and [a needless repair](second-restart-repairs-clean-file.md).

## At 497de14 and be74a51

Three independent tests divided the promises at 497de14. That of the core recorded 621,055 calls under 415 faults. Its checks ran again at
be74a51, with 440,764 recorded calls and 254 faults, and all 24 passed. One of them first failed to build, because a cleanup had removed part of the build cache.
The tests of the clients and the tools were not repeated, except for their finds, which are in CI.

| Result | Promises |
|---|---|
| Broken | Those in the README's known issues. Fixed since: saved data after a paused gateway, starts and approved stops in maintenance, the Go client's contexts and memory limit, a mount's signals and helper, Linux's closes and renamed files, `cp -u`, `mv`, orphans, a gateway's readiness and socket |
| Held | Those above. Also F1 and F3, as judged by the project's benchmark; defragmentation, durable replies, extra mirrors, forwarders, overload and fairness; the Go client's `Shutdown`; old metadata; SQLite, rsync, make and git on mounts; a mount's namespaces, unmount and restart; member replacement; the upgrade from 573aadc; 12 of 16 alerts |
| Not checked | The lab's size; the durability of evidence; dead writers' mtime; real HDF5; the status of a lost flush; systemd itself; false error reports, handles and message limits; the benchmark's detection of errors; the protocol; the alerts `LostFlush`, `SlowDisk`, `SlowCommits` and `MaintenanceTooLong` |

## The project's checker and simulation

These are all runs at be74a51. They shared 32 cores with other tests, at load averages of up to 390. Each checker run lasted 120 s.

| Run | Seeds | Result |
|---|---|---|
| 200 Go clients, all faults, 1 and 3 members, 2 and 3 mirrors | 83001 to 83020 | 19 of 20 passed. |
| 30 clients and two FUSE mounts, with kills and pauses of servers | 83101 to 83110 | 10 of 10 passed. |
| Two Linux guests, all faults | 83201 to 83210 | 10 of 10 passed. |
| Simulation: 430,000 schedules of each of seven kinds | From 80000001 | [One](overwritten-damage-blocks-repair.md) of 3,010,000 failed. |

In seed 83001, a client that was not cut off got `ErrDataLost`, 14 s after a data server's restart. Its calls took up to 7 s, and
[its lease of 4 s had expired](slow-client-loses-writes.md). No wrong byte was read before the run stopped.

## At c1e628e and 1b920a3

An independent test recorded 834,889 calls under 1,167 faults from c1e628e on. Its only violation was a lost lock, which is fixed. The durability of evidence, false
error reports, handles and HDF5 held, which had not been checked. Message limits and the protocol were checked in part. A dead writer's mtime was broken, and is fixed.
Clock skew and systemd remain unchecked. The README's known issues list what is broken. These are all runs at 1b920a3:

| Run | Result |
|---|---|
| That test's checks, with 381,894 recorded calls and 246 faults | 30 passed, and `mds/returned-sibling-cannot-rejoin-witnesses` failed. |
| The checker: Go from seed 84001, FUSE from 84101, Linux from 84201 | 20 of 20, 10 of 10 and 10 of 10 passed. |
| The original reproducers | 157 of 159 passed. `linux/truncate-waits-after-data-server-pause` failed, and so did `client/open-unkillable-behind-read` without [its two added servers](change-without-log-witness.md). |
| Simulation: 375,000 schedules of each of eight kinds, from 90000001 | Three failed: 90019787 with a stale read, and 90057856 and 90172093 without progress of writers. The first was [an error of the model](simulated-flush-without-witnesses.md), and the others [one of the MDS](witness-ahead-after-rollback.md). |

## At 9a6de2cc and f1cdaf63

An independent test of the core recorded about 1.7 million Go and FUSE calls under 2,225 faults at 9a6de2cc. Its checker detected all 382 planted errors.
The names are those of the list of promises.

| Result | Promises |
|---|---|
| Broken | DUR-2, REP-2 and AVL-1 by a damaged baseline, which is open; NAME-5 and DUR-5, partly fixed; GO-7, fixed. One mtime that was 15 ms late was not traced. |
| Held | P1, the fences of P2, P3, P4, F3; DUR-1, 3, 4, 6 and 7; DATA-1 to 11; NAME-1 to 4 and 7; REP-1, 3, 4 and 6; AVL-2 to 6; GO-1, 3 to 6 and 10; FUSE-1, 3 and 4; QUOTA-1 to 3; TRASH-1 and 2; MON-9 |
| Not checked | All others, among them the Linux client, `cp`, backups, upgrades, security and the protocol |

"Held" describes that record only. Directed tests broke several of those promises, and the README lists what is still open.
These are all later runs. The only change of the product after f1cdaf63 is [a revert in the restore](restore-prefers-stale-to-repaired-mirrors.md).

| Run | Commit | Result |
|---|---|---|
| Six of that test's loads, with 417,332 calls and 441 faults | e92eb270 | No violation. Of its four scripts, that for the damaged baseline failed. |
| The checker: Go from seed 86001, FUSE from 86101, Linux from 86201 | f1cdaf63 | 20 of 20, 10 of 10 and 10 of 10 passed. |
| Simulation: 375,000 schedules of each of eight kinds, from 91000001 | f1cdaf63 | All passed. |
| The nightly run at the lab's counts, through a restart with 1 and 3 members | eeeae180 | 6 of 6 passed. |

The original reproducers ran only as their copies in CI. At load averages of 150 to 290, these tests failed, and are unchanged:

- `TestMountReconnectsFromPrivilegedPort` timed out in two runs, and a guest of `TestIOContinuesThroughDataServerFaults` did not boot in one.
- `TestOtherHostReadsWhatCloseHasWritten/paused_then_mds_restart` once read the right content, but saw no CLOSE. The last write had ended during Linux's state recovery.
- `TestPromisesHoldUnderRandomFaults` once got `ErrAppendInterrupted` after a call of 25 s. That resembles [the known stall](slow-client-loses-writes.md), but was not traced.

## At e9bb39dd and 08078729

An independent test recorded Go clients, FUSE mounts, a relayed Linux host and commands. Its faults were kills, pauses and partitions of servers and clients,
power losses, old and empty disks, damaged blocks, drains and member changes. The only later change of the product is [a wait for a dead witness](undetected-metadata-rollbacks.md#a-running-witness-missed-its-retirement).

| Commit | Runs | Result |
|---|---|---|
| 08078729 | 21 under random faults and one of directed cases, with 1,171,609 calls and 937 faults | No violation. The checker found all 379 planted errors. It exempted 11 stale transfers of paused or cut-off mounts with `O_RDWR`, a listed limit, and 1,731 errors of cut-off, paused or killed clients. The command `wait` failed 11 times, which it counts but does not judge. |
| e9bb39dd | A reclaim by 1,200 clients of 25,473 intents, with one member | All 1,527 held reports were filed, 525 about a changed mirror set were rejected and their files repaired, 22,606 clean files were left alone, and 1,493 copies were in order. |
| | The same with three members | **No verdict**: the setup failed, because one file had no error report. It had passed at ea7f6813. A first attempt there reached its timeout. |
| | Seven other runs | No violation |
| 08078729 | All nine runs again, with both reclaims by 1,200 clients, 347,206 calls and 282 faults | No violation |
| 1bf39e95 | All nine runs, with 539,996 calls and 284 faults | **One violation**: 5 s after a crash of all servers, `sendfile` through `O_RDWR` gave an earlier size and earlier bytes, on a mount that was neither paused nor cut off. The cause is unknown. |
| Earlier commits | Shorter runs | **One violation**, at 32400054: a system call that read a mapping gave `EFAULT` after its mount had been cut off from the MDS for 5.6 s. The cause is unknown. |

Servers that were changed to drop reports, accept outdated ones, revoke clean intents and copy before their evidence is durable gave violations of F1, F3, P3 and P2.
A client that was changed to keep late writes passed one run and failed a second.

| Result | Promises |
|---|---|
| Held | P1 to P5 and F1 to F3, at e9bb39dd. At 08078729: no stale reads or late writes, close-to-open, appends, truncating opens, locks, renames, mappings, identical mirrors, file identity, the fences of P2, old disks, member changes, health, snapshots and their restore, replicas, clones, the trash, quotas, ACLs, exports, TLS, host revocation and the audit log |
| Not checked | Linux hosts with `linux-sync`, backups, gateways, the metrics and alerts, systemd, clock skew, the protocol, and most of `cp`. [The release check](release-check.md) covers upgrades and direct Linux hosts. |
