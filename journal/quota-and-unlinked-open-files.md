# Quotas missed unlinked open files

**Found by.** The independent test of the rights.

**Symptom.** A file that was unlinked and open at `quota set` grew to 64 MiB under a limit of 1 MiB.

**Cause.** The scan of a new quota followed only names.

**Fix.** It ends with the orphans, and charges those whose last directory is in the tree. One whose directory has been removed too belongs to no tree.

**Test.** `access/new-quota-misses-unlinked-open-file`.

**Cost.** One read for each orphan of the cluster. Not measured.

## A replaced open file

**Symptom.** Renames over files that readers had open raised the usage to 48 MiB under a limit of 10 MiB.

**Cause.** The admission subtracted the replaced file, although that counts until its close.

**Fix.** It subtracts only a closed one. The MDS cannot tell a reader from an open that a mount keeps for reuse, so before `EDQUOT` it invalidates those and waits 4 s
for the close. An open that arrives between the check and the rename can still exceed the limit by that one file.

**Test.** `access/replacing-open-file-exceeds-quota`, which also replaces a file with such an idle open.

**Cost.** That wait, in a rename that then fails. Not measured otherwise.
