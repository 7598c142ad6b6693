# A repeated restore chose content from before the backup

**Found by.** The second independent test of the operator's tools.

**Symptom.** A data server had an old disk. After a failed restore and a restart, the next restore gave a file its old bytes,
and made the intact mirror an orphan.

**Cause.** The first run's fences raised the disk's sequence number past the backup's, and any difference from the verified
content counted as newer.

**Fix.** An object that differs from a verified record needs a write under a later grant, or must be shorter without lacking
a write. Objects from before an earlier restore are not adopted as new content either. The restore also records how much of a
changed file is data, which `du` shows.

**Tests.** `operator/repeated-restore-prefers-old-disk` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
`reconcile_test.go` has both rules.

The first version applied the rule to a sole object too. The independent test of the fix showed that this rejected a current mirror
that a repair or a drain had made, because a copy has no write: `operator/restore-loses-truncated-copy`.
Requiring another object with the verified content then adopted an old disk that had the only reachable mirror:
`operator/repeated-restore-adopts-only-old-disk` failed in 4 of 4 runs. A sole object is now rejected if it has writes, but not the
backup's last committed one. That can reject a [repaired mirror](restore-loses-truncated-repaired-mirror.md). An old disk still passed if a copy
made its object or Linux wrote the file. The list of runs that is described there ends that: `operator/repeated-restore-adopts-old-copy` failed in
1 of 1 runs without it, and passed 3 of 3.
