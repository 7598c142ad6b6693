# Independent checks after the fourth release

None of these was made by an author of the code that it checked. The machine's load average was 40 to 650.

## Of 4edff959

| Part | New bugs | Held |
|---|---|---|
| The core, with a record of about 1.1 million calls under over 900 faults | 4 | No saved write was lost, and no answer was wrong. |
| The clients | 5 | Relayed `vers=4.1` through lease expiry, restarts, drains, key rotation and full quotas |
| The operator's tools | 12 | About 200 random histories with a restore, and 110 restores with skipped servers |

The record confirmed P1, P4, P5, the fences of P2, the suspect files of P3, and F1 at 500 clients. It did not check F2, the clean files of P3, mappings, Linux hosts, clock steps, member changes or rights.
In two reclaim storms with power losses, all contents were right, but the checker flagged 75 unrepaired files and 39 misfiled reports. The seven histories that were read showed errors of the checker; the others were not read.

## Of the fixes up to b31990df

Each group of fixes had regressions that its own tests had missed.

| Group | Bugs found | Of those, regressions | Open at b31990df |
|---|---|---|---|
| FUSE | 8 | 7 | `client/earlier-write-undoes-synced-store`, a regression that was kept because the old bug undid saved writes under locks |
| MDS, `replicate`, `cp` and `find` | 5 | 4 | |
| Data servers, snapshots and restores | 5 | 5 | |
| Linux client and rights | 5 | 5 | |
| Members and export rules | 3 | 2 | `mds/rsync-restore-hides-copied-metadata`, `mds/in-place-copy-hides-old-host` |
| The late repairs of those regressions | 1 | 1 | `operator/restore-fails-for-audited-directory-below-renamed-quota` fails as in the release, but no longer hides directories. |

## Of b31990df

| Part | New bugs | Held |
|---|---|---|
| Members, with a record of about 1.25 million calls through growth, moves, rotations, full disks and power losses | 3, of availability | No saved write was lost. A reclaim storm of 400 clients with six power losses kept all contents. |
| FUSE mounts and direct Linux hosts | 4, of which two lost mapped stores | About 40,000 calls against a model; SQLite, locks and mappings under faults |
| Upgrade, restore and commands | 5 | Seven rolling upgrades from 4edff959 under checked load, about 70 restore histories, 186 replicas, 25 variants of a configuration file |

The record did not check the clean files of P3, the order of repairs, clock steps, Linux hosts or rights. Not traced: two stale reports that its checker flagged, a rebuild with 12 snapshots that took two to three
times the lost space in 3 of 7 runs, an append that waited 33 s on a link of 60 Mbit/s, and a lock wait of 59 s among 150 waiters and six restarts.

## Of the fixes after b31990df

| Group | Bugs found | Of those, regressions | Still open |
|---|---|---|---|
| FUSE | 2 | 1 | |
| Commands and rights | 6 | 1 | Root squash at an MDS restart ends some opens. |
| Linux client and restart | 3 | 2 | [An append zeroes another host's record](append-zeroes-other-hosts-record.md). |
| Data servers and members | 3 | 3 | A `chown` or a backup can make a member's directory [look like a copy](copied-and-empty-members.md). |
| The repairs of those bugs | 4 | Not determined | |
| The last fixes of repair and fences | 2 | 0 | [Both](shared-damage-leaves-one-mirror.md) |

## Of d3726490

| Part | New bugs | Held |
|---|---|---|
| The core, with a record of 851,099 calls under 888 faults, partly with a snapshot schedule | 7: a torn append, and six waits | No saved write was lost, and no snapshot changed in 27,928 reads. Two reclaim storms of 1,200 clients and 25,200 intents with a schedule kept P1 to P5, F1 and F3. 49 stops that `ok-to-stop` had approved left all live files readable. |
| Clients | 3, of which two stored wrong bytes without a fault | About 46,000 FUSE calls under cutoffs, 11,600 calls of tools on Linux hosts, and 900 cases of locks |
| Upgrade, rights and commands | 6, of which one undid a saved write | Ten upgrades from 4edff959, about 50 revocations, and about 2,500 comparisons of trees |

Four of the core's finds broke F2 or its table of waits. The record did not check power losses, a full cluster, the order of repairs, Linux hosts, rights, member changes or backups. A third storm timed out in `verify`, without a verdict.
Not traced: 27,406 fences for 236 copies in a stalled repair, 1,033 failed copies of clones on a slow link, a save of 34.5 s in one storm, and a stall of 64 s beside rule changes that were 2 s apart.

## Of the fixes after d3726490

| Group | Bugs found | Of those, regressions | Still open |
|---|---|---|---|
| Commands and rights | 3 | 3 | A dead host's closed program is busy until its lease ends. One fix [was undone](trash-restores-working-files.md). |
| FUSE | 4 | 2 | A buffer's page fault splits an append, and a paused store survives a truncate. |
| Snapshots and restarts | 3 | 3 | |
| [The refusal of padding](append-zeroes-other-hosts-record.md) | 6 | 4 | An update of a header escapes it. |
| Damaged blocks | 2 | 0 | Both |
| The repairs for Linux and FUSE | 5 | 3 | An untraced direct write can truncate its file. A refused open detaches a mount on that file. |
| The last repairs | 2 | 1 | A local [clamped mtime](copy-accepts-clamped-mtime.md), whose fix was undone |
| The guard's deadlock | 1 | 0 | [Old pages behind many locked ones](locked-pages-keep-old-pages.md) |

## Of e7824d5e

| Part | New bugs | Held |
|---|---|---|
| The core, with a record of 746,239 calls under 1,384 faults | 2, of which one stored wrong bytes | No saved data was lost through 204 power losses and write errors, 642 clock steps and 30 fills of the cluster. Each of 722 repair copies followed its fences. |
| Two Linux hosts, gateways and the Go client | 5, of which two lost saved data without a fault | About 6,900 calls against a model, and 129,154 Go calls through rotations and revocations of certificates |
| Upgrade, restore, health and purges | 6: three approved stops that broke service, and three purges of files in use | Four upgrades from 4edff959 under load, two runs with mixed versions, 13 restores of old backups, and the old manual's commands and Go examples |

The record did not check F1 at the lab's counts, F3, that evidence is durable before a copy, Linux hosts or rights. Five restored files were short, which fits the open loss of a trailing hole, but was only inferred from their sizes.
Not traced: writes that waited 130 s in a full cluster with a power loss every 4 s, writers that waited 116 s beside restarts under 3 s apart, a late promotion of files at risk beside an offline server, and a Linux lock waiter that took 27 s after a gateway's restart.
A Linux host's read-only open of a rotated name can return the renamed file after a lookup of its new name.

## Of the fixes after e7824d5e

| Group | Bugs found | Of those, regressions | Result |
|---|---|---|---|
| Named mounts, held replies and commands | 5 | 3 | Fixed |
| Data servers and Linux opens | 3 | 3 | The fix of refused writes zeroed a saved append, and was undone. The two others were fixed. |
| Purges, pushes and held replies | 3 | 1 | See [the known issues](../docs/known-issues.md) for what remains. |
| A read-only rule on Linux, and the repairs of Linux opens | 3 | 3 | [The fix of the read-only rule](read-only-rule-fails-reads.md#linux-nfs) was undone. |
| Untraced truncates, and the last repairs | 4 | 4 | All are open, because the old bugs were worse. |
| Appends that a page fault splits | 4 | 4 | [The fix](buffer-fault-splits-append.md) was not kept. |

## Of 92ce3a9d

Fourteen short runs through Go and FUSE recorded 376,958 calls under 430 faults, eight of them with the project's checker and new seeds. No saved data was lost or wrong.
Two runs showed [half of a rename in a listing](listing-shows-half-of-rename.md). F1, Linux hosts, clock steps, damaged blocks, rights, backups and upgrades were not checked.

## Tests that the reviews found weaker

| Test | Difference |
|---|---|
| `mds/audit-of-other-tree-stalls-cluster` | It compares CPU time. Its first form limited the duration and the elections, and passes too. |
| `ds/deleted-versions-block-freeing-of-space` | It limits a server's CPU time to 60 s, in place of its first limit of 30 s on the duration. `TestDeletionOfVersionsTakesLinearWork` counts the work. |
| `requireDataPath` in `test/kernel` | It exempted every file that is opened with `O_RDWR`, also those that still use layouts. It now follows each file's opens and closes. |
| `TestRollbackByOneChangeIsReplayedOrRefused` | It deletes the file `origin`, so it no longer covers a copy of the files. |
| `TestRevokedWriterRepeatsAnUndoneWrite` | Its former input no longer causes an undo, so it uses another. |
| The checker's staged mutants | One detection in five stagings suffices, and three of them no longer run under random server faults. |
| `ds/dead-writer-pins-deleted-space` | It limits each save, and no longer their total time. |
| `client/concurrent-calls-on-linux-*` | Each of their parts starts with a new log and table. |
| `TestMountReconnectsFromPrivilegedPort` | A relay checks each source port, so the MDS does not see the reused one. |
| `extension-waits-for-own-reservation` | Its 60 s are below the lease, but above the recall's timeout. |
| `client/slow-search-leaves-old-pages`, `client/background-save-tears-cached-append`, `client/unknown-size-hides-linux-append`, `linux/stalled-host-misses-quota-error`, `ds/later-snapshot-prolongs-wait-of-writer` | A slow machine can miss their triggers, and they then pass. |
| `TestJobsAndNightlyLoadSurviveRestarts` | It evicts the benchmark's clients that remain in grace, so it would miss one that leaves its record while the MDS is up. |
| `linux/setxattr-starves-stat` | It subtracts the time in which `statvfs` stalls too. |
| `linux/eight-flushes-exceed-quota` and three other scripts of quotas | After a logged fault of a data server, an excess up to the size of the interrupted files counts as the open issue. |
| `history/close-in-outage-counts-as-missing-reclaim`, `correctness/false-error-reports` | After a logged unreachable server, any number of repairs counts as the open issue of a missed probe. |
| The mutant "reply before the evidence is synced" | It also omits the wait for the witnesses. |
| Three setups with clones | They continue after a short count from `copy_file_range`, and so accept a copy in place of a clone. |
| `exec-before-reclaim-misses-writer`, the two `*-slow-disk` scripts | A slow machine can miss their triggers, and they then pass. |
| `linux/false-declaration-is-not-recognized` | An unrecognized host counts as an open issue. Nobody else has reviewed that change. |

## Failed runs of the test suite

| Commit | Load average | Failures |
|---|---|---|
| aadc4f2a, ended during the kernel tests | About 300 | `TestAccessRulesHoldThroughADataServer` timed out, which was not traced. `TestChangesOfOutvotedMemberAreRecovered` had a race in its setup. |
| 8d3759ab, the scripts only | 100 to 650 | Three regressions or outdated setups, a [collapse of lock waiters](many-locks-and-waiters.md), and a timeout of `client/concurrent-calls-on-linux-6-1` |
| 6428ef1b | About 150 | `TestWiresharkDecodesEveryPacket`, [a regression](slow-writer-after-restart.md). `linux/follower-of-large-copy-gets-zeros` read 53 MiB of zeros from a relayed host. That fits [a stalled host](overtaken-relayed-write.md#a-stalled-host), but was not traced. |
| b31990df | Idle, twice | One failure each, of [tests that depended on timing](timing-dependent-tests.md) |
| 9cfa27ab, ended before the scripts | 150 to 450 | `TestMountReconnectsFromPrivilegedPort` got no stable leader in its starved guest, and showed [a crash](ended-term-crashes-member.md). `TestCopyWithoutSpaceFailsOrIsComplete/quota` lost the end of a copy on a declared host without `sync`: a recall interrupted its `close`, which is [the open issue](false-linux-sync-declaration.md#what-has-no-fix). The cause of that recall was not traced. The mutations exceeded their 30 minutes. |
| 2cbc09d8 | Idle | `access/update-through-link-keeps-temporary-file` killed the copy of a sparse file of 1 TiB, which now ends at once because `cp` skips holes. The script now holds the reads of a small source with `strace`. |
| d3726490 | Idle, but for reruns of a mutant | The mutant "checker: repair a cleanly reclaimed file" escaped. `ds/dead-writer-pins-deleted-space` took 43 s against its limit of 30 s. |
| d3726490 | Idle | `TestPopulatedFilesAreServedAndRepaired` showed [a race of `status`](idle-before-last-repair.md). In `ds/snapshot-stalls-writer-under-repair`, the writer stalled for 59 s. |
| d3726490, ended after about 250 scripts | 200 to 470 | `TestMountReconnectsFromPrivilegedPort` got no stable leader, the mutations exceeded their 30 minutes, and five scripts timed out. `linux/setxattr-starves-stat` took 9.2 s against its 5 s. `linux/header-write-reveals-hidden-tail` read 3 MiB of zeros from a relayed host, which fits [a stalled host](stalled-relayed-host.md), but was not traced. |
| 058a5b84, about 1,100 of the shortest scripts | 130 to 360 | Three [depended on timing](timing-dependent-tests.md). |
| 0ab43e16 | Light other work, and the host took up to 70% of the CPU time | `linux/follower-of-large-copy-gets-zeros` showed [a deadlock](revocation-waits-for-its-own-reads.md). A mutant and five scripts [depended on timing](timing-dependent-tests.md). `linux/append-after-open-zeroes-saved-record` got `EIO` for its own zeros, probably in the case that 2fcbb5cc fixed; 42 later runs passed. |
| e7824d5e | Idle, but the host took 20 to 60% of the CPU time | Four scripts, in 51 minutes. `user/git-rebase-sees-local-changes` and `ds/deleted-versions-block-freeing-of-space` exceeded the runner's 700 s. The mount of `mds/clock-step-fails-waiting-change` timed out. `access/server-restart-empties-trash` got `ENOSPC` in its setup. |
| e7824d5e | Idle | `TestJobsAndNightlyLoadSurviveRestarts`, `mds/held-replies-fill-session`, `client/closing-mount-evicts-its-successor`, and `ESTALE` in `linux/close-of-reader-lets-locked-append-overwrite` and `linux/concurrent-opens-of-moved-file-succeed`. |
| 46c6ebf6, the scripts only | 220 to 1,080 | Two mounts exceeded their connect timeout of 5 s, and `linux/eight-flushes-exceed-quota` exceeded its quota. |
| 92ce3a9d | 120 to 530 | `linux/false-declaration-is-not-recognized` [did not recognize its host](false-linux-sync-declaration.md#a-missed-recognition). |
