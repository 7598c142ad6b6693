# `snapshot restore` bypassed the rules of ordinary changes

Found by the independent tests of rights, of the documented workflows, of the metadata service and of the operator's tools, and by a code review.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `access/snapshot-restore-exposes-private-files` | Any user read the returning files of a private directory. | Directories got their attributes last. | A directory first keeps only the access that both states grant. |
| `access/snapshot-restore-reopens-file-outside-tree` | A linked file in another tree went from mode 600 to 644. | The shared inode got the old attributes. | A file gets other attributes in place only if all its names stay. Otherwise it is copied. |
| `access/snapshot-restore-ends-audit-of-renamed-directory` | Restored files were unaudited, and the restore failed. | A renamed directory is created again, and an audited one cannot be removed. | An audited directory is moved back first, and the differences are computed from a second snapshot. |
| `access/reclaim-fails-after-snapshot-restore` | `EACCES` for an open file after a restart | Only `SETATTR` recorded the opens of a file that root takes over. | Both call `RecordTakeover`. |
| `operator/schedule-deletes-snapshot-during-restore` | The tree was half restored, and its snapshot gone. | Nothing kept it from expiring. | A restore pins it durably, until a restore of it succeeds. |
| `operator/snapshot-restore-separates-links-at-quota` | Hard links became separate files. | `EXDEV` led to a copy. | The further names of one version are linked across quotas. |
| `operator/snapshot-restore-splits-hard-links` | Up to 163 of 200 linked pairs became separate files. | The content was compared once for each name, and a verification ended in between. | One result for each file, which waits for a due verification |
| `operator/snapshot-diff-lists-equal-files` | Every restored file was `M`. | The command compared inode numbers and ctimes. | It omits them. `restore` and `replicate` still see them. |

A creation or a restore now also fails while the members' disks are full, as a new name does. No test covers that.

## Rejected

- Giving a directory its final mode first. If that mode is wider, it exposes the newer files, which are removed last.

## Wrong guesses

An independent review found both.

- Auditing the new directory, and removing the renamed one. Older snapshots are audited by the ID of the removed one, so their reads left no entry (`access/restore-ends-auditing-of-snapshots`),
  and the undo of the restore dropped the auditing (`access/undone-restore-drops-auditing`).
- Ignoring the quota for every name of a linked file. A file that had moved stayed charged to the other quota (`access/restore-charges-wrong-quota`).

## The test of the schedule

The script of the independent test started the restore 0.7 s before a run of the schedule, which a busy machine misses. Its replacement holds the restore with stopped data servers, and adds an interruption.

## Cost

A pinned snapshot has a reserved request ID, so the format is unchanged. A schedule can still delete a snapshot while the command takes `before-restore-TIME`. The restore then fails before its first change.
Some users lose access to a directory whose permissions differ, until a restore has finished. Speed was not measured.
