# The third release's losses and wrong answers

The README of ca1c134a listed 20 rows of lost data and 16 of wrong answers. Without a [fault model](../docs/guarantees.md#fault-model) it could not tell
a bug from a limit, and fixes that avoided format changes had become chains of special cases. This entry gives each row's outcome, by its line in that README.

| Outcome | Rows |
|---|---|
| [Fixed](#fixed) | 7 |
| [Partly fixed](#partly-fixed): a narrower case remains, as an open issue or a limit | 13 |
| [Not fixed](#not-fixed): the behavior is the same, and is now classified as a limit | 16 |

The fixes also brought regressions, some of which are [open](../docs/known-issues.md#open-issues). See the independent checks of [the Linux modes](linux-modes-check.md),
[the mounts](mount-check.md) and [the servers](fault-check-of-witnesses-and-undo.md). Most of the repeated runs below precede the fixes of those regressions.
The relayed runs of rows 52 to 54 and 79 follow them: all 84 passed at 081a30b4. A script without a directory is in `client`.

## Fixed

| Line | Case | Fix | What remains | Evidence | Entry |
|---|---|---|---|---|---|
| 52 | Linux: a locked append beside the close of a replaced link | Size refresh before the lock; one more reopen if a temporary link can exist | [Open](../docs/known-issues.md#false-errors-waits-and-needless-repairs): with `linux-sync`, a size refresh can delay other files for 80 s. | `linux/local-close-lets-locked-append-overwrite`: direct 3 of 3 on each of 6.1 and 6.12 (two rounds precede the last fixes); relayed 3 of 3 on each | [linux-size-refresh](linux-size-refresh.md) |
| 53 | Linux: a header write after a lock | The lock is reserved while the host reopens the file and gets its size | The same wait | Its 7 scripts: direct 3 of 3 on each of 6.1 and 6.12 (two rounds precede the last fixes); relayed 3 of 3 on each, except the one that needs layouts | [linux-size-refresh](linux-size-refresh.md) |
| 60 | FUSE: mapped stores under a shared lock | A child process writes the pages back at every unlock. | Nothing | `shared-unlock-skips-mapped-stores` 3/3 on 7.3, 6.1, 6.12 | [cached-read-write-opens](cached-read-write-opens.md) |
| 69 | Copied zeros give `EIO` | The copy stores its progress in the target's header (current prefix); the MDS serves that prefix, holes and reused targets included | Nothing | `TestCopiedZerosSurviveLossOfCompleteMirror`, `TestCopyIntoFormerMirrorSurvivesLossOfCompleteMirrors`: 3 of 3 each | [current-prefix](current-prefix.md) |
| 83 | A restore prefers a stale mirror | The header records the epoch at which the object was last a complete mirror; restore takes the highest | Nothing | `operator/restore-prefers-stale-to-repaired-mirrors`: 3 of 3; `TestPrefixesDecideBetweenObjects` | [current-prefix](current-prefix.md) |
| 85 | A late commit replaces attributes | The inode stores the epochs of the last explicit attribute change and set-ID bit; a commit-only grant keeps the bits (needs the new client) | Nothing | `mds/superseded-commit-clears-set-id`, `mds/commit-after-lease-undoes-attributes`, `TestLateCommitUndoesOnlyAttributesThatPrecedeItsWrite`: 3 of 3 each | [late-commit](late-commit.md) |
| 86 | A running program is overwritten | A durable denial of other clients' writes | Nothing | `user/running-program-is-overwritten`, `running-program-excludes-writers` 3/3 | [running-programs](running-programs.md) |

## Partly fixed

| Line | Case | Fix | What remains | Evidence | Entry |
|---|---|---|---|---|---|
| 50 | FUSE: a direct read into a mapping is lost | `O_RDWR` descriptors are cached, and an unlock drops nothing. | [Limit](../docs/known-issues.md#fuse): an untraced read through `O_DIRECT`, or `O_RDWR` with `O_APPEND`, can still be lost. | `read-with-reused-ring-entry-is-lost` 3/3, `push-loses-direct-read` 3/3; invalidate_inode_pages2_range ignores pins (`untraced-direct-read-is-lost`) | [cached-read-write-opens](cached-read-write-opens.md) |
| 51 | Unlocked Linux appends, and untraced `RWF_APPEND`, overwrite | FUSE only: a push, and `EINTR` for an ambiguous write. | [Limit](../docs/known-issues.md#fuse): an untraced `RWF_APPEND` can overwrite zeros after a truncate or an extension. [Limit](../docs/known-issues.md#linux-nfs-client): the Linux case is unchanged, because WRITE has no append flag. | `linux/unlocked-append-overwrites-other-host` fails alike on knfsd, in every CI run. FUSE: `untraced-append-overwrites`, `racing-appends-overwrite`, `untraced-append-after-truncating-open-overwrites`; fuse_write_flags | [relayed-linux-hosts](relayed-linux-hosts.md), [cache-guard](cache-guard.md) |
| 54 | Linux: an old size beside a rename, unlink or xattr change | Two reopens beside a rename, an unlink or an xattr change. | [Limit](../docs/known-issues.md#linux-nfs-client): a lock of another file refreshes no size. | Its 6 scripts: direct 3 of 3 on each of 6.1 and 6.12 (two rounds precede the last fixes); relayed 3 of 3 on each. `linux/append-under-lock-file-overwrites-other-host` loses 4 of 10 records, and 5 on knfsd | [linux-size-refresh](linux-size-refresh.md), [lock-file-appends](lock-file-appends.md) |
| 58 | Linux: an interrupted `close` | A host is relayed unless its rule declares `linux-sync`. | [Open](../docs/known-issues.md#lost-data) with `linux-sync`: mapped stores. [Open](../docs/known-issues.md#lost-data): such a host that mounts without `sync`. | `linux/close-without-sync-loses-data` (relayed) and `linux/close-succeeds-with-unsaved-data` (direct, `sync`): 3 of 3 on 6.1 and 6.12 | [relayed-linux-hosts](relayed-linux-hosts.md) |
| 59 | Linux: a late write-back | The same | The limits of row 58 | `linux/late-write-back-follows-restart`, `linux/two-interrupted-flushes-undo-saved-write`: 3 of 3 on 6.1 and 6.12, relayed without `sync` and direct with it | [relayed-linux-hosts](relayed-linux-hosts.md) |
| 62 | A revoked write cannot be undone | The mirror returns to the sequence number that the MDS recorded at the revocation, and its server reserves the space for that. | The file still [waits for `accept-unsaved`](../docs/guarantees.md#waits) if an old block is damaged, after a restore of the metadata, on a DS of ca1c134a, and if the mirror missed the query of a commit without receipts. | `TestSavedDataSurvivesDifferentOverwritesOnBothMirrors`, `TestSavedDataSurvivesArbitraryWriteOrder` (real processes), `TestUndoSurvivesStoreFullOfUnconfirmedWrites`: 3 of 3 each; 30,000 simulated schedules | [undo-by-position](undo-by-position.md) |
| 76 | FUSE: zeros after a truncate | A push drops the last page before the size falls, and a truncate waits until each mount holds its writes back. | [Open](../docs/known-issues.md#wrong-answers-and-rights): zeros, a short count, `EINTR` or SIGBUS on a mount that the truncate has not waited for; old bytes or an old size for milliseconds after a truncate races with an extension. [Limit](../docs/known-issues.md#fuse): a preempted reader. | `truncate-zeroes-spliced-page`, `sendfile-beside-read-writer-gives-zeros`, `read-beside-cached-write-gives-zeros`, `truncate-overtakes-cached-write` | [cache-guard](cache-guard.md) |
| 77 | Linux: a quota is exceeded | A relayed host is exact. With `linux-sync`, only a flush that a fault or a recall has interrupted is exempt. | [Open](../docs/known-issues.md#wrong-answers-and-rights): that flush can exceed the quota, and a refused write still gives `EIO` instead of `EDQUOT`. A host that has lost `linux-sync` and has not mounted again keeps the former exemption. | Its 4 scripts, direct: 3 of 3 on each of 6.1 and 6.12 | [linux-sync-hosts](linux-sync-hosts.md) |
| 78 | Linux: an exit during a reclaim | A relayed flush needs no layout, so an exiting process waits for it. | The limits of row 58 | `linux/exit-during-reclaim-skips-flush`: 3 of 3 on 6.1 and 6.12, relayed without `sync` and direct with it | [relayed-linux-hosts](relayed-linux-hosts.md) |
| 79 | Linux: `ftruncate` to the cached size | A size refresh before the lock | Without a lock, [nothing is truncated](../docs/linux-client.md#differences-from-a-local-file-system), because `nfs_setattr` sends no size. | `linux/locked-truncate-does-nothing`: direct 3 of 3 on each of 6.1 and 6.12 (two rounds precede the last fixes); relayed 3 of 3 on each | [linux-size-refresh](linux-size-refresh.md) |
| 81 | FUSE: a transfer misses an append | A push, a guard that revokes the cache of a silent mount, and an `fsync` that waits for a pending push | [Open](../docs/known-issues.md#wrong-answers-and-rights): transfers can miss a save beside a paused third host. [Limit](../docs/known-issues.md#fuse): a silent host that has the file open for writing, and a host in its own truncate. | `transfer-misses-new-append`, `transfer-on-paused-mount-ends-early`, `silent-mount-keeps-old-pages`, `transfer-beside-local-writer-misses-change`, `linux/fuse-transfer-misses-linux-append` | [cache-guard](cache-guard.md) |
| 89 | FUSE: an append is read at a wrong offset | Each raise of the size beside a cached writer borrows the inode's lock. Before Linux 6.18 the copy is corrected in place. | [Limit](../docs/known-issues.md#fuse): an append that is stalled for 2 s before its request, and a wait of 2 s in an untraced `SEEK_END`, `setxattr` or `chattr`. | both follower scripts 3/3 on 6.1 and 6.12; `seek-beside-cached-appender-stalls` 3/3 | [cached-read-write-opens](cached-read-write-opens.md) |
| 90 | FUSE: `SEEK_END` waits | A push | [Limit](../docs/known-issues.md#fuse): the wait remains if the call overlaps the change. | `untraced-seek-after-fallocate-stalls` 3/3; fuse_file_llseek | [pushed-file-versions](pushed-file-versions.md) |

## Not fixed

The scripts of the kernel's limits are still marked as expected or intermittent failures. The Go tests of rows 63, 65 to 68 and 88 were expected failures too,
and now require the error or the loss that the fault model permits.

| Line | Case | Why it is a limit | Evidence | Entry |
|---|---|---|---|---|
| [55](../docs/known-issues.md#linux-nfs-client) | Linux: an open of a former name | Linux resolves the former name in its cache | `linux/concurrent-opens-let-former-name-write` fails alike on knfsd | [relayed-linux-hosts](relayed-linux-hosts.md) |
| [56](../docs/known-issues.md#linux-nfs-client) | Linux: a killed rename | Linux replaces an open target with two RENAMEs, and a signal ends the call between them | `linux/killed-linux-rename-deletes-target`: 5 of 30 on knfsd, 3 direct, 4 relayed | [relayed-linux-hosts](relayed-linux-hosts.md) |
| [57](../docs/known-issues.md#linux-nfs-client) | Linux 6.12: a mapped store undoes a nearby write | Linux 6.12 writes back the whole folio | `linux/mapped-store-undoes-locked-write`: 7 of 7 on knfsd too | [relayed-linux-hosts](relayed-linux-hosts.md) |
| [61](../docs/known-issues.md#fuse) | FUSE: `syncfs` and an early `munmap` | The kernel sends no request that the mount could delay. | fuse_sync_fs needs fc->sync_fs; fuse_vma_close and fuse_writepages_send (6.12) |  |
| [63](../docs/known-issues.md#unsaved-writes-and-deleted-files) | A deleted open file after the lease | Clear ESTALE for a deleted file | `TestExpiredOpenKeepsFileForOneHour`, `TestDeletedFileIsStaleAfter*` (3 tests) | [expired-lease-loses-deleted-file](expired-lease-loses-deleted-file.md) |
| [64](../docs/known-issues.md#outside-the-fault-model) | Old metadata beside equally old data servers | Half of the witnesses and every member are old: outside the fault model. The MDS stops when the current server returns. A dedicated witness removes the case. [Open](../docs/known-issues.md#lost-data): a similar case in which one member is current. | `mds/old-host-serves-without-other-domain` and `mds/dead-server-confirms-old-metadata` (strict tests of the limit), `TestOldHostIsNotServedWhileOnlyTheDedicatedWitnessIsCurrent` | [witness-quorums](witness-quorums.md) |
| [65](../docs/known-issues.md#unsaved-writes-and-deleted-files) | A cut-off writer's overwrites | Clear EIO for an unsaved write | `TestUnsavedOverwriteFailsAfterGraceExpiryAndLinuxWriteLayout`, `TestUnsavedOverwriteFailsBetweenManyRanges`, `TestUnsavedOverwriteFailsAfterSecondCutOffWriter` | [short-cutoff-discards-writes](short-cutoff-discards-writes.md) |
| [66](../docs/known-issues.md#unsaved-writes-and-deleted-files) | A writer cut off between two grants | Clear EIO for an unsaved write | State machine only: `TestUnsavedOverwriteFailsAfterRestartBeforeReservationTimeout` | [cutoff-after-layout-return-discards-overwrite](cutoff-after-layout-return-discards-overwrite.md) |
| [67](../docs/known-issues.md#unsaved-writes-and-deleted-files) | A stalled writer | Clear EIO for an unsaved write | `TestUnsavedOverwriteFailsAfterStallLongerThanLease` | [slow-client-loses-writes](slow-client-loses-writes.md) |
| [68](../docs/known-issues.md#unsaved-writes-and-deleted-files) | A cut-off writer's quota | Clear EDQUOT for an unsaved write | `TestUnsavedWriteLosesItsQuotaAfter*` (2 tests) | [cutoff-loses-quota-reservation](cutoff-loses-quota-reservation.md) |
| [75](../docs/known-issues.md#linux-nfs-client) | Linux: zeros without `sync` | Linux writes back ranges in any order, and ignores a smaller size while it has a dirty page. [Open](../docs/known-issues.md#wrong-answers-and-rights): a follower can read zeros even with `sync`, if the writer stalls for over 4 s. | `linux/partial-write-back-shows-zeros`, `linux/dirty-page-hides-truncate`: the same 65,536 and 4,096 zeros on knfsd | [relayed-linux-hosts](relayed-linux-hosts.md) |
| [80](../docs/known-issues.md#linux-nfs-client) | Linux: an open beside a writer | Linux defers the invalidation while it has the file open for writing | `linux/open-beside-writer-shows-old-pages` fails alike on knfsd | [relayed-linux-hosts](relayed-linux-hosts.md) |
| [82](../docs/known-issues.md#linux-nfs-client) | Linux: a restart during a rename | The name is absent between Linux's two RENAMEs | `linux/restart-in-linux-rename-hides-target`: 4 `ENOENT` on knfsd, 2 direct, 5 relayed | [relayed-linux-hosts](relayed-linux-hosts.md) |
| [84](../docs/known-issues.md#fuse) | FUSE: a directory lock | The kernel sends no request. | fuse_dir_operations has neither lock nor flock (6.12) |  |
| [87](../docs/known-issues.md#outside-the-fault-model) | A DS is reverted with its memory | Outside the fault model (memory revert) | No Go test; `ds/reverted-vm-answers-idle-linux-reader` keeps its intermittent mark, not run | [live-snapshot-serves-stale-data](live-snapshot-serves-stale-data.md) |
| [88](../docs/known-issues.md#unsaved-writes-and-deleted-files) | An unsaved overwrite vanishes | An unsaved write may vanish | `TestLossOfMirrorUndoesOnlyUnsavedOverwrite` | [unsaved-overwrite-is-undone](unsaved-overwrite-is-undone.md) |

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
