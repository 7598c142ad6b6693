# A trash restore in several parts lost the mtimes of directories

**Found by.** The independent test of the `cp` and trash fixes.

**Symptom.** The directories above the first restored path had the time of the deletion as their mtime.

**Cause.** A directory's mtime comes from the first deletion in it. That could be outside the restored path, or already restored with `--to`.

**Fix.** A restore of deleted directories above its path reads their whole series. Tombstones keep the mtime of the parent.

**Cost.** Such a restore lists the trash and the tombstones below the topmost deleted directory twice, even for one file.

**Tests.** `operator/partial-trash-restore-loses-mtime` failed 1 of 1 runs before the fix, and passed 5 of 5 with it.

**An mtime of 0**, found by the independent test of the operator's tools. The request took 0 for an absent time, so such a directory got the time of its deletion. The field is now optional.
`TestTrashRestoresTreeAfterRecursiveRemovalAndFailover` has such a directory, and failed before.
