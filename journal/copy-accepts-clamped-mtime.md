# `replicate` and `cp` accepted a clamped mtime

**Found by.** The independent test of the operator's tools.

**Symptom.** `replicate` printed "equals snapshot", although ext4 had stored 1901 for an mtime of 1800. `cp -a` likewise stored 2262 in a cluster for an mtime of 2400.

**Cause.** `utimensat` and the MDS clamp a time to their range without an error.

**Fix.** A local mtime before 1970 or after 2038 is read back, and one for a cluster is compared with that range. A difference is an error, as for any refused attribute.
A replica that has such a file already is reported by its next run. Atimes, and the narrower range of FAT, are not checked.

**Cost.** `replicate` does not copy such a file, and fails until its mtime is changed. `cp` copies its data, and fails.

**Test.** `operator/replicate-accepts-clamped-mtime` failed before.

**A related lead needed no change.** If a quota cannot hold both versions of a file, each run names that file with "disk quota exceeded", keeps its old version and updates the other files.
To remove the old version first would leave the replica without any.
