# A metadata restore did not know clones and retained files

Found by the independent tests of the operator's tools, of the documented workflows and of the data path. The scripts are in `operator/`, except the last.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `restore-deletes-clone-that-backup-saw-unfinished`, `restore-deletes-writes-to-snapshot-restored-files` | Intact objects were deleted; 120 saved appends were in no file and no orphan. | The MDS deletes the unfinished clones of earlier terms, but these had been finished after the backup. | The restore forgets their inodes first, so their objects are adopted or become orphans. The content of a snapshot that the backup saw unfinished becomes orphans too. |
| `restore-loses-snapshot-of-unavailable-file` | An unchanged file returned, but its snapshots gave `EIO`. | The restore assumed that an unreachable file had changed. | The MDS compares the digest when it adopts a candidate. |
| `snapshot-of-unavailable-file-has-wrong-bytes` | New bytes at the backup's size | The creation shared a file whose size was unknown. | It waits for that file, and fails after 30 s. |
| `restore-makes-empty-snapshot-file-unreadable` | `EIO` for content without data | Such content has no object to be found. | It gets a content file without mirrors. `verify` and `snapshot restore` accept the empty files that an earlier restore has left without one. |
| `lost-snapshot-file-blocks-metadata-restore`, `schedule-keeps-lost-files-after-restore` | `wait` never returned. | A retained file without data stayed in the repair queue, and no user can remove it. | The MDS records it as lost in its snapshots, logs that, and destroys it. Its objects become orphans. |
| `restore-loses-file-replaced-by-cp` | A complete mirror became an orphan. | After a truncate, only a later write proved completeness, and a clone has none. | A complete object that is newer than all of the backup's proves it too, unless its disk is old. |
| `restore-fails-at-witness-on-former-server` | Every restore failed. | A dedicated witness had the address of a removed data server. | The restore checks what answers, and prints why an address failed. |
| `ds/snapshot-prevents-rewrite-of-lost-file` | `EIO` for an overwrite | The truncate needed a clone of lost data. | A truncate to 0 records the content as lost, and leaves the objects as orphans. |

The report suggested handing the mirrors of a lost file to the content file. That is impossible, because an object's ID contains its file's.

Snapshot content that an earlier restore has recorded as lost stays so, unless it is empty.

## A seeded test

`operator/backup-beside-snapshots-and-clones` takes a backup at a random moment of writes, clones, snapshots and snapshot restores. It passed with 43 seeds, and failed with 3 of 3 on the fourth release.
In the first 12 runs, up to 23 of 40 files in snapshots were reported as lost. The manual allows that for a deleted snapshot, and for a file that was unverified at the backup, as most are in this load.

## Cost

No format changes. A tree gets no new snapshot while one of its files is `unavailable`. Speed was not measured.
