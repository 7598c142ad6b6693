# `replicate` and `cp` accepted a clamped mtime

**Found by.** The independent test of the operator's tools.

**Symptom.** `replicate` printed "equals snapshot", although ext4 had stored 1901 for an mtime of 1800. `cp -a` likewise stored 2262 in a cluster for an mtime of 2400.

**Cause.** `utimensat` and the MDS clamp a time to their range without an error.

**Fix for a cluster.** The time is compared with its range, so `cp` copies the data and fails. `operator/copy-accepts-clamped-mtime` shows it.

**Failed attempt for a local destination.** A time before 1970 or after 2038 was read back, and a difference was an error. The independent test of that fix found that such a file then never reached the replica,
and that every run failed. `operator/replicate-rejects-its-own-file-with-early-mtime` also requires that run to succeed, because one file with the zero time of Windows must not end the replication.
The attempt was undone.

**Fix for a local destination.** The file is copied first, and its mtime is read back. `cp` then fails. `replicate` completes its state, so no snapshots accumulate and later runs stay incremental.
It then names each such path, says "differs from snapshot", and fails. `operator/replicate-accepts-clamped-mtime` failed before, and now also checks the file's content, a rewrite, and `cp`.

**One difference is named without a failure.** The cluster stores the zero time of Windows as 1677, the limit of its range. That value is no real time: it stands for every earlier one, and so does 1901 on ext4.
Such a run names the path and claims no equality, but has status 0, as `replicate-rejects-its-own-file-with-early-mtime` requires.

**Two finds of the independent test of that fix.** The error made `cp -a` take the first name of such a file for uncopied, so it separated the hard links. The difference is now reported beside the copy, which continues.
A new or renamed link failed one run of `replicate` with "has changed during the update", because its last listing required an equal mtime. That listing now accepts the 32-bit limits. The same script has both cases.

**Cost.** One `stat` for each mtime before 1970 or after 2038. Each run compares the bytes of a file with a clamped mtime, as it did before.

**A related lead needed no change.** If a quota cannot hold both versions of a file, each run names that file with "disk quota exceeded", keeps its old version and updates the other files.
To remove the old version first would leave the replica without any.
