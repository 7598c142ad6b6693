# Recorded requests, checked against the promises

An independent test recorded 1.39 million calls under 1,259 faults in 12 runs, with three members, forwarders and extra mirrors. Three runs had
FUSE mounts. It also ran two reclaim storms of 1,200 clients and 25,200 files, whose 102,306 error reports were all acknowledged. It began at 573aadc and ended at
02abe6a, so **most fixes are newer than this record**.

| Result | Promises |
|---|---|
| Broken, and fixed since | [No errors through outages](waiting-requests-fill-slots.md), [recalls without errors](abandoned-change-runs-late.md), [exclusive locks](refused-lock-downgrades-held-lock.md), locks through a stall in grace, a dead client's effect on other files, the filing of stale reports (F1, F3), [changes that run once](repeated-create-misses-moved-directory.md), [calls on replaced names](replaced-name-gives-estale.md) |
| Broken | [P3](second-restart-repairs-clean-file.md), [the mtime](expired-lease-moves-mtime.md) |
| Held | P1, P2, P4 and P5; saved data and old disks; every promise on file content; the mirror count, the scope of repairs and their effect on attributes; unreachable mirrors, two members and forwarders; saving, removal, locks, lasting errors and handles in Go; links and attributes; byte and file quotas; restorable files; saving and locking on a mount |
| Not checked | All others, among them F2, the lab's size, power loss, damage, and everything on the Linux client, the commands, operations, backups, upgrades, security, monitoring and the protocol |
