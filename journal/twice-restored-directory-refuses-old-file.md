# A directory that was restored twice refused its own file

**Found by.** The independent test of the operator's tools.

**Symptom.** After a `chmod` and two restores of a directory, `trash restore` took it for another directory with wider rights. Release
573aadc restored the file.

**Cause.** A restored directory gets a new ID, and remembered only the last one.

**Fix.** A directory and its trash entry keep up to 1,024 earlier IDs, also through merges.

**Cost.** Namespace format 7 adds a trailing field to two records.

**Tests.** `operator/twice-restored-directory-refuses-old-file` failed in 2 of 2 runs before the fix, and passed 3 of 3 with it.
