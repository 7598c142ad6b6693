# The third release's losses and wrong answers

The README of ca1c134a listed 20 rows of lost data and 16 of wrong answers. Without a [fault model](../docs/guarantees.md#fault-model) it could not tell
a bug from a limit, and fixes that avoided format changes had become chains of special cases. This table gives each row's outcome, by its line in that README.

Each row is fixed or is a limit, except for the remainders of rows 76 and 77. Independent checks of the fixes found regressions, some of which are [open](../docs/known-issues.md#open-issues) too:
see the checks of [the Linux modes](linux-modes-check.md), [the mounts](mount-check.md) and [the servers](fault-check-of-witnesses-and-undo.md).
Most of the repeated runs below precede the fixes of those regressions. The relayed runs of rows 52 to 54 and 79 follow them: all 84 passed at 081a30b4.

| Line | Case | Outcome | Mechanism or reason | Evidence | Entry |
|---|---|---|---|---|---|
| 50 | FUSE: a direct read into a mapping is lost | Fixed; remainder is a limit | O_RDWR is cached, and an unlock drops nothing. Untraced O_DIRECT or O_RDWR+O_APPEND reads into a mapping can still be lost. | read-with-reused-ring-entry-is-lost 3/3, push-loses-direct-read 3/3; invalidate_inode_pages2_range ignores pins (untraced-direct-read-is-lost) | [cached-read-write-opens](cached-read-write-opens.md) |
| 51 | Unlocked Linux appends, and untraced `RWF_APPEND`, overwrite | Limit (Linux) | Linux part: the offset comes from the cached size, and WRITE has no append flag | `linux/unlocked-append-overwrites-other-host` fails alike on knfsd, in every CI run | [relayed-linux-hosts](relayed-linux-hosts.md) |
| 51 | Unlocked Linux appends, and untraced `RWF_APPEND`, overwrite | Fixed (FUSE); remainder is a limit | Push, and EINTR for an ambiguous write, also after O_TRUNC. Limit: races with a truncate or zeros. | untraced-append-overwrites, racing-appends-overwrite, untraced-append-after-truncating-open-overwrites; fuse_write_flags | [cache-guard](cache-guard.md) |
| 52 | Linux: a locked append beside the close of a replaced link | Fixed | Size refresh before the lock; one more reopen if a temporary link can exist | linux/local-close-lets-locked-append-overwrite: direct 3 of 3 on each of 6.1 and 6.12 (two rounds precede the last fixes); relayed 3 of 3 on each | [linux-size-refresh](linux-size-refresh.md) |
| 53 | Linux: a header write after a lock | Fixed | The lock is reserved while the host reopens the file and gets its size | Its 7 scripts: direct 3 of 3 on each of 6.1 and 6.12 (two rounds precede the last fixes); relayed 3 of 3 on each, except the one that needs layouts | [linux-size-refresh](linux-size-refresh.md) |
| 54 | Linux: an old size beside a rename, unlink or xattr change | Fixed; limit for an open file under another file's lock | Two reopens beside a rename, unlink or xattr change. A lock of another file refreshes no size, as in row 51 | Its 6 scripts: direct 3 of 3 on each of 6.1 and 6.12 (two rounds precede the last fixes); relayed 3 of 3 on each. `linux/append-under-lock-file-overwrites-other-host` loses 4 of 10 records, and 5 on knfsd | [linux-size-refresh](linux-size-refresh.md), [lock-file-appends](lock-file-appends.md) |
| 55 | Linux: an open of a former name | Limit | Linux resolves the former name in its cache | `linux/concurrent-opens-let-former-name-write` fails alike on knfsd | [relayed-linux-hosts](relayed-linux-hosts.md) |
| 56 | Linux: a killed rename | Limit | Linux replaces an open target with two RENAMEs, and a signal ends the call between them | `linux/killed-linux-rename-deletes-target`: 5 of 30 on knfsd, 3 direct, 4 relayed | [relayed-linux-hosts](relayed-linux-hosts.md) |
| 57 | Linux 6.12: a mapped store undoes a nearby write | Limit | Linux 6.12 writes back the whole folio | `linux/mapped-store-undoes-locked-write`: 7 of 7 on knfsd too | [relayed-linux-hosts](relayed-linux-hosts.md) |
| 58 | Linux: an interrupted `close` | Fixed; limit for mapped stores with layouts, and for a false declaration | A host is relayed unless its rule declares `linux-sync` | `linux/close-without-sync-loses-data` (relayed) and `linux/close-succeeds-with-unsaved-data` (direct, `sync`): 3 of 3 on 6.1 and 6.12 | [relayed-linux-hosts](relayed-linux-hosts.md) |
| 59 | Linux: a late write-back | Fixed; the limits of row 58 | The same | `linux/late-write-back-follows-restart`, `linux/two-interrupted-flushes-undo-saved-write`: 3 of 3 on 6.1 and 6.12, relayed without `sync` and direct with it | [relayed-linux-hosts](relayed-linux-hosts.md) |
| 60 | FUSE: mapped stores under a shared lock | Fixed | A child writes pages back at every unlock. | shared-unlock-skips-mapped-stores 3/3 on 7.3, 6.1, 6.12 | [cached-read-write-opens](cached-read-write-opens.md) |
| 61 | FUSE: `syncfs` and an early `munmap` | Limit | No request to delay | fuse_sync_fs needs fc->sync_fs; fuse_vma_close and fuse_writepages_send (6.12) | [known-issues](../docs/known-issues.md) |
| 62 | A revoked write cannot be undone | Fixed | Undo to the sequence number that the MDS recorded at the revocation; pins stay until recorded; undo space reserved. Still waits for accept-unsaved: a mirror that missed the query of a commit without receipts, after a metadata restore, a ca1c134a DS, a damaged old block | TestSavedDataSurvivesDifferentOverwritesOnBothMirrors, TestSavedDataSurvivesArbitraryWriteOrder (real processes), TestUndoSurvivesStoreFullOfUnconfirmedWrites: 3 of 3 each; 30,000 simulated schedules | [undo-by-position](undo-by-position.md) |
| 63 | A deleted open file after the lease | Limit | Clear ESTALE for a deleted file | Strict: TestExpiredOpenKeepsFileForOneHour, TestDeletedFileIsStaleAfter* (3 tests) | [expired-lease-loses-deleted-file](expired-lease-loses-deleted-file.md) |
| 64 | Old metadata beside equally old data servers | Limit | Half of the witnesses and every member are old: outside the fault model. The MDS stops when the current server returns. A dedicated witness removes the case. | mds/old-host-serves-without-other-domain and mds/dead-server-confirms-old-metadata (strict tests of the limit), TestOldHostIsNotServedWhileOnlyTheDedicatedWitnessIsCurrent | [witness-quorums](witness-quorums.md) |
| 65 | A cut-off writer's overwrites | Limit | Clear EIO for an unsaved write | Strict: TestUnsavedOverwriteFailsAfterGraceExpiryAndLinuxWriteLayout, TestUnsavedOverwriteFailsBetweenManyRanges, TestUnsavedOverwriteFailsAfterSecondCutOffWriter | [short-cutoff-discards-writes](short-cutoff-discards-writes.md) |
| 66 | A writer cut off between two grants | Limit | Clear EIO for an unsaved write | Strict (state machine only): TestUnsavedOverwriteFailsAfterRestartBeforeReservationTimeout | [cutoff-after-layout-return-discards-overwrite](cutoff-after-layout-return-discards-overwrite.md) |
| 67 | A stalled writer | Limit | Clear EIO for an unsaved write | Strict: TestUnsavedOverwriteFailsAfterStallLongerThanLease | [slow-client-loses-writes](slow-client-loses-writes.md) |
| 68 | A cut-off writer's quota | Limit | Clear EDQUOT for an unsaved write | Strict: TestUnsavedWriteLosesItsQuotaAfter* (2 tests) | [cutoff-loses-quota-reservation](cutoff-loses-quota-reservation.md) |
| 69 | Copied zeros give `EIO` | Fixed | The copy stores its progress in the target's header (current prefix); the MDS serves that prefix, holes and reused targets included | TestCopiedZerosSurviveLossOfCompleteMirror, TestCopyIntoFormerMirrorSurvivesLossOfCompleteMirrors: 3 of 3 each | [current-prefix](current-prefix.md) |
| 75 | Linux: zeros without `sync` | Limit | Linux writes back ranges in any order, and ignores a smaller size while it has a dirty page | `linux/partial-write-back-shows-zeros`, `linux/dirty-page-hides-truncate`: the same 65,536 and 4,096 zeros on knfsd | [relayed-linux-hosts](relayed-linux-hosts.md) |
| 76 | FUSE: zeros after a truncate | Fixed; one remainder is a limit, and one is open | Push; the end page is dropped before the size falls; a truncate waits until each mount holds its writes back. Limit: a preempted reader (filemap_read). Open: a short read, EINTR or SIGBUS on a mount that the truncate has not waited for. | truncate-zeroes-spliced-page, sendfile-beside-read-writer-gives-zeros, read-beside-cached-write-gives-zeros, truncate-overtakes-cached-write | [cache-guard](cache-guard.md) |
| 77 | Linux: a quota is exceeded | Fixed without a fault; open for one flush after a fault | With linux-sync, only the one flush that a fault has interrupted is exempt. A host that has lost linux-sync and has not mounted again keeps the exemption | Its 4 scripts, direct: 3 of 3 on each of 6.1 and 6.12 | [linux-sync-hosts](linux-sync-hosts.md) |
| 78 | Linux: an exit during a reclaim | Fixed; the limits of row 58 | A relayed flush needs no layout, so an exiting process waits for it | `linux/exit-during-reclaim-skips-flush`: 3 of 3 on 6.1 and 6.12, relayed without `sync` and direct with it | [relayed-linux-hosts](relayed-linux-hosts.md) |
| 79 | Linux: `ftruncate` to the cached size | Fixed under a lock; limit without one | Size refresh. Without a lock, nfs_setattr sends no size | linux/locked-truncate-does-nothing: direct 3 of 3 on each of 6.1 and 6.12 (two rounds precede the last fixes); relayed 3 of 3 on each | [linux-size-refresh](linux-size-refresh.md) |
| 80 | Linux: an open beside a writer | Limit | Linux defers the invalidation while it has the file open for writing | `linux/open-beside-writer-shows-old-pages` fails alike on knfsd | [relayed-linux-hosts](relayed-linux-hosts.md) |
| 81 | FUSE: a transfer misses an append | Fixed; remainder is a limit | Push; a guard revokes a silent mount; fsync waits for a pending push. Limits: a silent host that has the file open for writing; a host in its own truncate. | transfer-misses-new-append, transfer-on-paused-mount-ends-early, silent-mount-keeps-old-pages, transfer-beside-local-writer-misses-change, linux/fuse-transfer-misses-linux-append | [cache-guard](cache-guard.md) |
| 82 | Linux: a restart during a rename | Limit | The name is absent between Linux's two RENAMEs | `linux/restart-in-linux-rename-hides-target`: 4 `ENOENT` on knfsd, 2 direct, 5 relayed | [relayed-linux-hosts](relayed-linux-hosts.md) |
| 83 | A restore prefers a stale mirror | Fixed | The header records the epoch at which the object was last a complete mirror; restore takes the highest | operator/restore-prefers-stale-to-repaired-mirrors: 3 of 3; TestPrefixesDecideBetweenObjects | [current-prefix](current-prefix.md) |
| 84 | FUSE: a directory lock | Limit | No request | fuse_dir_operations has neither lock nor flock (6.12) | [known-issues](../docs/known-issues.md) |
| 85 | A late commit replaces attributes | Fixed | The inode stores the epochs of the last explicit attribute change and set-ID bit; a commit-only grant keeps the bits (needs the new client) | mds/superseded-commit-clears-set-id, mds/commit-after-lease-undoes-attributes, TestLateCommitUndoesOnlyAttributesThatPrecedeItsWrite: 3 of 3 each | [late-commit](late-commit.md) |
| 86 | A running program is overwritten | Fixed | A durable denial of other clients' writes | running-program-is-overwritten, running-program-excludes-writers 3/3 | [running-programs](running-programs.md) |
| 87 | A DS is reverted with its memory | Limit | Outside the fault model (memory revert) | No Go test; ds/reverted-vm-answers-idle-linux-reader keeps its intermittent mark, not run | [live-snapshot-serves-stale-data](live-snapshot-serves-stale-data.md) |
| 88 | An unsaved overwrite vanishes | Limit | An unsaved write may vanish | Strict: TestLossOfMirrorUndoesOnlyUnsavedOverwrite | [unsaved-overwrite-is-undone](unsaved-overwrite-is-undone.md) |
| 89 | FUSE: an append is read at a wrong offset | Fixed; the wait is a limit | Each raise beside a cached writer borrows the inode's lock; before 6.18 the copy is corrected in place. | both follower scripts 3/3 on 6.1 and 6.12; seek-beside-cached-appender-stalls 3/3 | [cached-read-write-opens](cached-read-write-opens.md) |
| 90 | FUSE: `SEEK_END` waits | Limit (only in a race) | Push | untraced-seek-after-fallocate-stalls 3/3; fuse_file_llseek | [pushed-file-versions](pushed-file-versions.md) |

## The nightly run after these changes

`bench nightly --clients 1200 --open-files 25000 --data-servers 90 --mds-members 3 --grace-period 15s --seed 9101`, on an idle 32-core machine, with
tmpfs in place of separate disks. No run used a disk. Each write has 4 KiB and its own commit. Median (range) of three alternating runs:

| Fault and offered load | Version | Saved/s | p50, ms | p99, ms | Longest stall, s |
|---|---|---|---|---|---|
| MDS restart, 60,000/s for 15 s | ca1c134a | 59,764 | 67 (64–104) | 557 (504–1,589) | 1.39 (1.39–3.44) |
| | 9fcca30f | 59,913 | 39 (37–45) | 459 (438–606) | 1.08 (0.96–1.32) |
| DS loss, 30,000/s for 10 s | ca1c134a | 29,917 | 39 (38–39) | 130 (130–135) | 0.52 (0.41–0.58) |
| | 9fcca30f | 29,969 | 23 (23–23) | 67 (67–72) | 0.30 (0.25–0.31) |

No run had an error, a wrong byte, an order violation or a needless repair. The gain probably comes from the [parallel witness sync](witness-quorums.md).
