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

## Tests that the reviews found weaker

| Test | Difference |
|---|---|
| `mds/audit-of-other-tree-stalls-cluster` | It compares CPU time. Its first form limited the duration and the elections, and passes too. |
| `ds/deleted-versions-block-freeing-of-space` | It has a timeout of 60 s in place of its first limit of 30 s. `TestDeletionOfVersionsTakesLinearWork` counts the work. |
| `requireDataPath` in `test/kernel` | It exempted every file that is opened with `O_RDWR`, also those that still use layouts. It now follows each file's opens and closes. |
| `TestRollbackByOneChangeIsReplayedOrRefused` | It deletes the file `origin`, so it no longer covers a copy of the files. |
| `TestRevokedWriterRepeatsAnUndoneWrite` | Its former input no longer causes an undo, so it uses another. |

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
