# A restore failed for an audited directory that could not be moved back

**Found by.** The independent test of the fix that moves audited directories back.

**Symptom.** After a rename of a project with a quota, each `snapshot restore` failed and left its audited subdirectory behind. If the former name had a new audited directory, or one
with snapshots, that was hidden as `.mirrorfs-restore-ID`. A quota on it was dropped.

**Cause.** No directory can leave its quota, and the root of an audited tree cannot be removed, because its ID makes its versions in snapshots audited.

**Fix.** A tree with an operator's settings keeps its name. If the root cannot return, the directory at its former name is audited, and the restore *retires* the root: it is removed,
but its ID stays in the set of roots until the last live one is disabled.

**Rejected.** Moving the roots of quotas back too solves only the first case. A move between quotas would have to charge the whole subtree again.

**Cost.** One key for each retired root. An earlier release cannot open this store version anyway.

**Tests.** `operator/restore-fails-for-audited-directory-below-renamed-quota` and `operator/restore-hides-replacement-of-audited-directory`.

**The undo.** The independent test of this fix could not restore the `before-restore` snapshot, which lacks the replacement's ID. A retired root's record now names its successor,
which a restore treats as that root (`operator/undo-of-restore-fails-for-replaced-audit-root`).
