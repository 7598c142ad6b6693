# A restore separated mirrors that were damaged in different blocks

**Found by.** The independent test of the fixes to the servers and the operator's tools.

**Symptom.** A file whose two mirrors had different damaged blocks was readable before a restore of the metadata, and gave `EIO` after it.
One mirror had become an orphan.

**Cause.** `canMirror` required equal digests, but a damage mark discards its block's checksum, which changes the digest. The unit test
gave both objects the same digest.

**Fix.** If two listed mirrors have one length and the same writes, and one is damaged, the restore reads both. They stay mirrors if
every block is equal or damaged in one. With different writes, an outdated block could replace a damaged one, so one becomes an orphan.

The first version compared only with the backup, which covered no file that had changed since:
`operator/restore-splits-damaged-mirrors-of-changed-file` failed in 2 of 2 runs, and passes 3 of 3 now.

**Cost.** The restore reads the data of each damaged file twice.

**Tests.** `operator/restore-splits-damaged-mirrors` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
`TestDamagedObjectWithOtherDigestStaysMirrorOnlyWithEqualWritesAndBlocks` has the rule.
