# After an upgrade, a hard link could not be restored from the trash

**Found by.** The independent test of the fixes to the servers and the operator's tools.

**Symptom.** Release 573aadc put a hard link in the trash while the file's other name was in a private directory. After the upgrade,
`trash restore` refused it, although no directory had moved.

**Cause.** That release stored the inode's `Parent`, which can be the directory of any link. `checkMovedAncestors` took it for
the directory of the deleted name.

**Fix.** A new entry stores no cookie. An entry with a cookie and several links therefore has an unknown directory, and is checked by its
owner only, as in 573aadc. The encoding is unchanged.

**Tests.** `TestEntryOfEarlierReleaseIsNotCheckedAgainstDirectoryOfOtherLink` fails without the fix. Its finder's script, which builds
573aadc from the git history and is therefore not in the repository, failed in 2 of 2 runs before the fix, and passed 1 of 1 with it.
