# An update skips an unavailable file

**Found by.** The independent test of the restore fixes.

**Symptom.** A file grew after the backup, and the restore skipped its servers. `mirrorfs cp -r -u` exited with 0, and left an earlier copy with 4 of 8 bytes.

**Cause.** The update compares the size and the mtime from READDIR, which must not wait for a data server and has those of the backup.

**Failed attempt.** [Keeping those attributes out of the cache](listed-unavailable-file-has-size-of-backup.md) does not change the listing itself.

**Fix.** A private attribute marks the entries of files with unfinished writes, and the copy repeats their lookup, which waits. A lookup of every skipped
file would have cost a round trip for each. The mark was computed only after the entry was read, which missed an adoption between those two steps. It is now computed before that too.

**Tests.** `operator/update-skips-unavailable-file`. `TestReadDirNeverListsAnOutdatedSizeAsFinal` holds that race open. On real processes,
`operator/update-skips-file-adopted-during-listing` starts many dry runs during the adoption of 250 files. Without the earlier computation, 4 of 6 runs missed 16 to 207 files.
