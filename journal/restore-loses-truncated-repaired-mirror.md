# A restore rejected a repaired mirror that was truncated after the backup

**Found by.** The independent test of the fixes to the servers and the operator's tools.

**Symptom.** A mirror was repaired in place before the backup, and its file was truncated after it. After the loss of the metadata and
of the other mirror, the restored file gave `EIO`, and its current content was an orphan. Release 573aadc restored it.

**Cause.** A repair does not advance an object's last write, so the [check for old disks](repeated-restore-prefers-old-disk.md) found
the last committed write missing. A truncate leaves no trace in the object's status except its length.

**Fix.** A shorter object is accepted if its server has the boot ID that the backup recorded, because its disk cannot have been replaced.

**Second fix.** After a restart of that server, the object looked like one on an old disk again. The cause of this whole series is that
a sequence number forgets a rollback once later writes have raised it. A data server now stores the boot ID and first sequence number of
its last 48 runs (DS state format 3). The restore looks up the backup's run there, and sees exactly whether any later run began below the
backup's number. That number now includes the receipts of writes, which the restore had omitted. The checks of single objects remain for a
backup that is older than the list. `operator/restore-loses-repaired-mirror-after-restart` failed in 1 of 1 runs before, and passed 3 of 3.

**Tests.** `operator/restore-loses-truncated-repaired-mirror` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
`TestRepairedMirrorIsTruncatedOnlyIfItsDiskContinuesTheBackup` has the rule.

**Open.** The independent test of the second fix showed that a disk stays old for a restore, even after its repair. A file that has changed
since the backup and has no other mirror gives `EIO`, and its content is an orphan: `operator/restore-rejects-healed-disk` is the expected failure.

Taking a write under a later grant as proof of the repair passed that script, and was undone. A partial mirror receives writes too, and
the next independent test saw a restore cut a file from 256 MiB to 82 MiB: `operator/restore-adopts-half-repaired-disk`. An exact fix must
store in the object that its copy has finished.

The open case was later fixed in the [object header](current-prefix.md).
