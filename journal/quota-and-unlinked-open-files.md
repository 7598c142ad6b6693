# Quotas missed unlinked open files

**Found by.** The independent test of the rights.

**Symptom.** A file that was unlinked and open at `quota set` grew to 64 MiB under a limit of 1 MiB.

**Cause.** The scan of a new quota followed only names.

**Fix.** It ends with the orphans, and charges those whose last directory is in the tree. One whose directory has been removed too belongs to no tree.

**Test.** `access/new-quota-misses-unlinked-open-file`.

**Cost.** One read for each orphan of the cluster. Not measured.
