# A metadata restore gave content from before its backup

Found from the leads of the independent test of the operator's tools, and by reading the choice of a source. Each script failed before its fix, and is in `operator/` unless stated.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `restore-adopts-objects-of-removed-servers`, `restore-adopts-two-old-disks` | Old content was reported as `updated`. | Any two identical objects counted as complete. | One of them must be newer than the backup's mirrors and its last grant, or have no prefix. |
| `newer-backup-prefers-copies-of-older-restore` | The second restore gave the content of the first backup. | The first had adopted a stale object, whose fences and copies then had the highest epochs. | An object that the backup has dropped, and that a later term has used, marks its content as outdated unless a client has changed it. Its queued deletion is canceled. |
| `restore-undoes-truncate-of-backup` | A truncate from before the backup was undone. | A pending truncate stayed only if every mirror was found unchanged. | It also stays if the source has had no write or truncate since. A skipped mirror that has missed it is no candidate. |
| `ds/restore-loses-mirror-repaired-after-truncate` | A complete mirror became an orphan. | After a truncate, nothing proved the end of a copy that the backup had seen unfinished. | A whole prefix on such a target proves it. |
| `commit-after-restore-hides-lost-write` | `fsync` succeeded for a write that the file lacked. | The restored metadata knew of no removed write, so it accepted the commit of any earlier grant. | It refuses the commits of all grants from before the restore. |
| `restore-takes-new-file-for-snapshot` | `orphans extract` omitted a new file. | Its content equaled that of a deleted snapshot, which adopted it. | An object with a client's write is no snapshot's clone. |
| `restore-hides-former-server-state` | A reactivated server was `dead` again, without a report. | States are metadata. | The restore names each running server that is not active. No object can tell which state is meant. |
| `restore-onto-new-address-drops-witness` (from the second independent test) | The dedicated witness was dropped, so a later outage blocked changes. | Only its announcements, to the former address, made it known. | The metadata records the selected dedicated witnesses, and a restored member probes them. |

## The two files that were lost with a data disk

An [earlier check](fault-check-of-witnesses-and-undo.md) had two such files, and kept no trace of them. Two causes with that symptom are now fixed: the fourth row above, and
[`restore-loses-file-replaced-by-cp`](restore-ignores-clones.md). Whether they were those cases cannot be told. 90 random histories with 180 restores, each after the loss
of a data disk, then lost no file. 60 of them ran before the fix of the fourth row, so they do not reach it.

A later load did reproduce the symptom. It has 24 files on four servers, with appends, overwrites, truncates and `cp` through kills, dead servers and drains. The backup is at a random step, and
one server is lost with the metadata once the cluster is healthy. Three seeds that had failed were repeated with each server as the lost one.

| Build | Histories with a file that was `lost` or `unavailable` |
|---|---|
| The fourth release | 3 of 32 seeds, and 4 of the 12 repetitions |
| With both fixes | 0 of 58 seeds, in which every content was right too, and 0 of 24 repetitions |
| Without `isLaterCopy` in `provesCompleteness`, which is both fixes | 3 of 12 repetitions, two of them `lost` |

Each of those files had been shortened or replaced, in a history with a drain or a repair. So that condition causes the symptom under the check's kind of load, and no other cause appeared.

## Tried and undone

A skipped mirror first kept its pending truncate, which the MDS applied at the adoption if the object was unchanged. That passed the script. But a user can truncate a file whose
candidates are all dead, and the record cannot tell that truncate, which must always apply, from the backup's.

## What remains

- A hole at the end of a file, and a truncate that has reached no mirror, exist only in the metadata, so no restore can find them. To store them, every truncate would
  have to wait for a data server, and fail in an outage that it now survives. `restore-loses-size-change-of-metadata-only` is the expected failure.
- A flush that a Linux host still owed at the backup raises `LostFlush`, although the host may have repeated it. Nothing on the data servers tells, so the alert stays.
  `TestRestoreReportsRepeatedLinuxFlushAsLost` requires that result, and finds the file complete. A second flush that was interrupted too leaves objects that look the same.
- A clone of a deleted snapshot's file can still be adopted for that snapshot, where its content is readable. The snapshot's own clone would have the same length, digest and epochs, and
  refusing both would lose every changed file of a snapshot. `operator/restore-takes-clone-for-deleted-snapshot` is the expected failure.

## Cost

One new record in the metadata. A client that runs through a restore gets `EIO` for its unsaved writes, also if the file has them.
A file whose only returning mirror had missed a truncate at the backup is `lost`, with that object as an orphan. Speed was not measured.
