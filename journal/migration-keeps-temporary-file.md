# `cp --delete` succeeded beside a killed copy's temporary file

**Found by.** The independent test of the operator's tools.

**Symptom.** After a killed migration, the next `cp -a -u --delete` had status 0, although the target still had a `.mirrorfs-cp-*` file.

**Cause.** `--delete` spares every temporary file, because a concurrent copy may be writing it. `-u` removes only those of the names that the source still has, and ignores a failure of that.

**Fix.** When a directory is finished, each spared file that still exists is an error that names it, unless the source has it or a pattern excludes it. A dry run does not report them.

**Rejected.** Deleting the file would fail a concurrent copy, which the manual rules out. Nothing but a guess from its age tells a killed copy from a slow one.

**Cost.** The operator must remove that file, and a `cp --delete` beside another running copy can fail. Each spared file costs one `lstat`.

**Tests.** `operator/migration-keeps-temporary-file` failed before. `TestDeleteSucceedsOnlyWithoutExtraneousTemporaryFile`.
`TestDryRunPlansWhatDeleteDoesAndChangesNothing` still requires that the file stays, and now requires the error too.
