# An update skips an unavailable file

**Found by.** The independent test of the restore fixes.

**Symptom.** A file grew after the backup, and the restore skipped its servers. `mirrorfs cp -r -u` exited with 0, and left an earlier copy with 4 of 8 bytes.

**Cause.** The update compares the size and the mtime from READDIR, which must not wait for a data server and has those of the backup.

**Failed attempt.** [Keeping those attributes out of the cache](listed-unavailable-file-has-size-of-backup.md) does not change the listing itself.

**Open.** The update needs a GETATTR for each file that it skips, or a mark on provisional entries. Neither was tried. Repeat it after the servers have returned.

**Test.** `operator/update-skips-unavailable-file` is marked as intermittent, because a copy that starts late sees the adopted mirror.
