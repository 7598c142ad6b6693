# set-mirrors missed renamed files

**Found by.** The second independent test of the operator's tools.

**Symptom.** 30 of 300 files that a job renamed during `set-mirrors --recursive` kept their count.

**Cause.** A rename can move an entry behind the cursor of the walk.

**Fix.** The MDS keeps its latest 65,536 renames in memory, and each page of the walk also handles those in its tree since
the previous page. If they are unknown, as after a restart, the walk starts again. Repeating a directory until a pass changes
nothing would only make a miss less likely.

**Cost.** One mutex for each rename, and up to 1.5 MiB.

**Tests.** `operator/set-mirrors-skips-renamed-files` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.

The independent test of the fix moved files with `link` and `unlink`, so links are recorded too: `operator/set-mirrors-skips-relinked-files`.
