# A snapshot shared mirrors that still differed

Found by the independent test of the data path.

## Symptoms

- `ds/failed-overwrite-changes-snapshot`: after an overwrite had failed with `ENOSPC`, a restart of a data server changed 5 MB of a snapshot's file.
- `ds/restored-file-exceeds-its-snapshot`: `snapshot restore` gave a file 8 bytes more than its snapshot has.

## Cause

The creation clones only the files that have a writer. A closed file whose repair is unfinished has mirrors that differ in unsaved writes, and
its readers follow the source, which can change. The restore also cloned the content at the content's size, not at the size in the snapshot.

## Fix

Every read, clone and restore of a snapshot's file first calls `awaitDecidedContent`. If the mirrors may differ, that starts the clone that the next
writer would start, and waits for it or for the end of the repair. A file that only awaits its verification is verified at once. Nobody has seen the bytes before,
so they never change. This also covers the snapshots of earlier releases. A restore limits its clone to the size in the snapshot.

If the clones differ, the one on a full server now supplies the content, because that server could not take a copy.

## Wrong guess

Every server failure at first counted as a sign of differing mirrors. An independent review showed that a file which had been closed just before the death of one of two servers was then
unreadable in a snapshot: `ds/server-outage-blocks-snapshot-read`. That case now has an evidence bit of its own in the stored record, and does not wait.

## Rejected

Cloning such files in `create`, as the report suggested. A blocked file is not in memory, so each creation would have to read the whole repair queue,
and one closed file without a second server would fail every snapshot of its tree.

## Remaining assumption

A file that was closed without any error, and whose verification an offline server blocks, is read at once. Every mirror has acknowledged each of its writes.

## Cost

The first read of such a file waits for a clone, and for a copy if the mirrors differ. With only one usable server it waits for a second one. Not measured.

## Tests of `PlanClone`

A review found three conditions that no test covered. `recovery/clone_test.go` fails without each. The exclusion of unfenced mirrors is redundant in every state that
I could reach, because such a mirror also counts as a possible old disk, so its test clears that mark itself.
