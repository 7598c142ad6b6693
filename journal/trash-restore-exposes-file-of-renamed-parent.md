# A restore from the trash exposes a file whose directory was renamed and removed

**Found by.** The independent test of the fixes to the servers and the operator's tools.

**Symptom.** A file is deleted from a directory of mode 700, which is then renamed and removed. A directory of mode 755 and the same owner
takes the first name. `trash restore` puts the file there, where everyone can read it. Release 573aadc does so too.

**Cause.** `checkMovedAncestors` leaves a deleted directory to the check of its own entry, but that entry has the new path.

**Fix.** Each entry stores the ID, owner, group and mode of every directory above it. A restore compares each directory that has
another ID with that record, so the check no longer depends on any other entry. `--to` creates directories from the same record. A
missing sticky bit now counts as an additional right. Entries of earlier releases have no record, and keep the former check.

**Rejected.** Refusing every deleted parent would refuse each restore of a tree, whose directories get new IDs.

**Cost.** 20 bytes for each ancestor of an entry, in namespace format 6.

The first version took a restored directory for a substitute, and refused files if its mode had been widened after their deletion. The
independent test of the fix showed that with `access/trash-restore-refuses-own-directory`. A restored directory now records its former ID.

**Tests.** `access/trash-restore-exposes-file-of-renamed-parent` failed in 2 of 2 runs before the fix, and passed 3 of 3 with it.
`TestRestoreChecksAncestorsThatHaveLeftTheTrash` has the rule.

The third independent test of the operator's tools found the same cause after `--to` had taken the directory's entry, and the sticky bit:
`access/trash-restore-exposes-file-after-restore-to`, `access/trash-restore-to-copies-mode-of-other-directory` and
 `access/trash-restore-ignores-sticky-bit` each failed 2 runs of 2 before the fix, and passed 1 of 1.
