# A restore rejected a repaired mirror that was truncated after the backup

**Found by.** The independent test of the fixes to the servers and the operator's tools.

**Symptom.** A mirror was repaired in place before the backup, and its file was truncated after it. After the loss of the metadata and
of the other mirror, the restored file gave `EIO`, and its current content was an orphan. Release 573aadc restored it.

**Cause.** A repair does not advance an object's last write, so the [check for old disks](repeated-restore-prefers-old-disk.md) found
the last committed write missing. A truncate leaves no trace in the object's status except its length.

**Fix.** A shorter object is accepted if its server has the boot ID that the backup recorded, because its disk cannot have been replaced.

**Still open.** After a restart of that server, the object looks like one on an old disk that precedes an append. Accepting it could
give old content, so it remains an orphan. A complete fix must store the position of a repair or a truncate, which changes a format.
`operator/restore-loses-repaired-mirror-after-restart` is the expected failure, and failed in 1 of 1 runs.

**Tests.** `operator/restore-loses-truncated-repaired-mirror` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
`TestRepairedMirrorIsTruncatedOnlyIfItsServerHasNotRestarted` has the rule.
