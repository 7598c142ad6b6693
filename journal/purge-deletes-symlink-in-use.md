# The purge took symbolic links in use

**Found by.** The independent test of the manual's workflows.

**Symptom.** `find --unaccessed-for 60d --delete` took `libhts.so.3` just after a job had followed it.

**Cause.** Only an open records an access.

**Fix.** `--unaccessed-for` matches only regular files and directories. Recording READLINK would not do, because kernels cache the target. Unused links now stay.

**Staged copies.** A file that `cp -a` has just staged has old times too. With `--unaccessed-for`, `--delete` now skips a match whose ctime is within the duration. The
match itself still equals that of `find -atime`. The deletion of one hard link renews the ctime, so the walk remembers the version of each old file with several links.

| Rejected | Why |
|---|---|
| A birth time | It changes the inode's format, and misses a file that `mv` or `ln` has staged. |
| Ignoring an atime that the creator's open sets | Python's `shutil.copy2` sets it after the close. |
| A new flag | The documented command would stay unsafe. |

**Cost.** `chown -R`, or the removal of another link, postpones a file's purge by the duration. `touch -d` no longer makes a file old enough.

**Tests.** `operator/purge-deletes-symlink-in-use` and `operator/purge-takes-staged-copy`.

**A moved directory.** The independent test of this fix staged a directory with `mv`, which changes no ctime below it. A directory's own ctime follows each change of its entries, also those of
the purge, and "ctime after mtime" ends with the job's first output. So a directory now stores the time of its latest move to another parent, in 8 optional bytes of namespace
format 10. The directories above the purged path count too, which the first version missed. Moves before the upgrade are unknown. `operator/purge-takes-moved-directory` shows it.
