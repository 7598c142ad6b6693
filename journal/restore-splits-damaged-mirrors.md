# A restore separated mirrors that were damaged in different blocks

**Found by.** The independent test of the fixes to the servers and the operator's tools.

**Symptom.** A file whose two mirrors had different damaged blocks was readable before a restore of the metadata, and gave `EIO` after it.
One mirror had become an orphan.

**Cause.** `canMirror` required equal digests, but a damage mark discards its block's checksum, which changes the digest. The unit test
gave both objects the same digest.

**Fix.** A damaged object stays a mirror if the backup had verified it and the source, both have the verified length, and both have the
same last write, under no later grant. That also applies if the source has no damage mark. A damaged object still becomes an orphan if
the file has changed since the backup, was unverified at the backup, or has mirrors with different last writes, as after a copy:
nothing then proves that the other blocks are equal. `operator/restore-splits-damaged-mirrors-of-changed-file` is the expected
failure for the first case. It failed in 2 of 2 runs, and its control passed.

**Tests.** `operator/restore-splits-damaged-mirrors` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
`TestDamagedObjectWithOtherDigestStaysMirrorOnlyIfUnchanged` has the rule.
