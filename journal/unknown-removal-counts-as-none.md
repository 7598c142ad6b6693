# A removal that the history lacked counted as none

- **Found by** the independent test of the Linux client.
- **Symptom:** a Linux host had a log open, and another host replaced it. After an MDS restart or 34,000 unrelated removals, a new `open` by name got the deleted file, and its synced append vanished.
  After `snapshot restore`, that happened without either. Readers got the old content, and `rmdir` removed a file that the restore had put in place of a directory.
- **Cause:** the [history of names](truncating-open-escapes-name-history.md) was completed from the inode's durable count only for writers of a file that still had a link. Each caller had to record its own removals, and the restore did not.

## Fix

- The namespace reports every removed name under the inode's lock, so no change can omit that. An NFS operation only adds its client afterwards.
  This also ends a race in which a removal was counted twice, once as forgotten, and then hid a later one.
- A forgotten removal of an unlinked file is treated like a known one, also for readers.
- A reader of a linked file is refused once if a forgotten removal can be less than a minute old.
- A REMOVE is refused if the host's knowledge of that name is older than an evicted removal of the other type.

**A failed attempt.** Readers of a linked file first got the rounds of a known removal. A reader's refusal then made a concurrent writer through a bind mount look like several calls,
and 4 of 12 opens failed in `linux/bind-mounted-file-beside-reader-gives-estale`. The single refusal starts no round. A second reader that is concurrent with the refused one can therefore still pass, as `actimeo` permits.

## Cost

After a restart, each open of an unlinked file through `/proc` can wait for 2 s, for up to a minute. A file that was ever renamed, and has changed in the last minute, costs each reading host one more round trip,
and `/proc` then shows its earlier descriptors as deleted. Each removal takes the history's mutex twice, which was not measured.

## Tests

`linux/restart-lets-append-reach-replaced-file`, `linux/unrelated-removals-let-append-reach-replaced-file`, `linux/snapshot-restore-loses-later-writes` and `linux/rmdir-after-snapshot-restore-removes-file`
failed in each of their modes on 4edff959, and pass. `linux/namecache/history_test.go` has the rules.
