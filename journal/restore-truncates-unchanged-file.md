# A restore cut the trailing hole of an unchanged file

**Found by.** The independent test of the operator's tools.

**Symptom.** Preallocated files that were closed within about 200 ms before the backup shrank to their data.

**Cause.** Until a file is verified, the backup lacked the length of its objects. A short object could then mean a hole or a later truncate.

**Fix.** The inode records the length of its trailing hole.

**Cost.** Such an inode has 8 more bytes, in namespace format 7.

**Tests.** `operator/restore-truncates-unchanged-file` failed in 2 of 2 runs before the fix, and passed 3 of 3 with it.

**Second fix.** The independent test of that fix showed the same cut for a file with an idle descriptor. Its hole now stays unless it got
more data. `operator/restore-truncates-unchanged-open-file` failed in 2 of 2 runs before the fix, and passed 3 of 3 with it.

**Undone.** With the second fix, a writer's final truncate to its data was silently undone: `operator/restore-undoes-final-truncate`. Both
cases leave the same backup and the same objects, so no restore can tell them apart. It again cuts the hole and reports the former size. The
script with the idle descriptor is an expected failure.

The open case was later fixed in the [object header](current-prefix.md).
