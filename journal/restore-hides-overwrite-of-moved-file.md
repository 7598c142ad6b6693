# A restore did not report the overwrite of a file that was then moved

**Found by.** The independent test of the operator's tools.

**Symptom.** A file was open at the backup, overwritten in place, and drained off both servers. The restore counted it as unchanged and kept the old mtime.

**Cause.** The backup has no digest of an unverified file, so the restore relied on the objects' last writes. A copy transfers none.

**Fix.** Such a file counts as updated if one of its complete mirrors is gone. Testing only for objects without any write would miss
a mirror that was repaired in place, which keeps an older one.

**Cost.** An unchanged file in that situation gets a new mtime and loses its set-ID bits.

**Tests.** `operator/restore-hides-overwrite-of-moved-file` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it. `TestUnverifiedFileIsReportedIfAMirrorIsGone`.
