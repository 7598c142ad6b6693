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
