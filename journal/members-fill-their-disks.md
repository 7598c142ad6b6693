# Members filled their own disks

Found by the independent tests of the metadata service, by the diagnosis of recorded failures, and by the review.
All on disks of 1 GiB. The members exited with `ENOSPC` at every start, and nothing was readable.

| Test in `mds/` | Cause | Fix |
|---|---|---|
| `hung-follower-fills-leader-disk` | The leader kept up to 8 GiB of log for a connected follower whose disk hung. | Such a follower pins nothing. |
| `log-fills-full-member-disks` | The log grows to 256 MiB, which the margin omitted. | The log gets only the space above the warning level, and at least a quarter of the margin. |
| `large-log-prevents-member-start` | Pebble writes a manifest at each start, before any segment could be removed. | A log above its limit is cut first, after a read-only look at the database. This heals members that the bugs have stopped. |
| `deletions-exhaust-full-member-disk` | Under a snapshot, a deletion adds records. | Below 512 MiB, the margin includes twice the database. |
| `retention-exhausts-member-disk` | No margin bounds that growth, and a trash restore ignored full disks. | Once only the space of one compaction is left, a change that would add to a snapshot or the trash gets `ENOSPC`. |

`full-member-disks-stop-reads` was recorded as failing, but removed a file that had never been created. With an existing file, it passes before these fixes too.

## Attempts

- A margin of the base plus once, or 1.5 times, the database refused the end of the deletion of 600,000 files.
  The database grew from 92 to 188 MiB, and a compaction took up to 64 MiB more.
- That script also required the removal of the snapshotted directory itself, which is never permitted. It now requires that the directory is empty.
- Cutting the log by level was not built: the freed space would end the warning, and the log would grow again.
- Bypassing or purging the trash was not built, because it destroys what the operator asked to keep. With a retention in place of the
  snapshot (`IS_TRASH=1`), the deletion of that tree ended with `ENOSPC` in one run with the smaller margin, and the member kept serving.

## Cost

A disk below 8 GiB is `full` earlier, by up to four times the size of the database. On a short disk, a returning follower needs a
snapshot sooner. The speed was not measured. The report of a member's disk has the new field `exhausted`.
