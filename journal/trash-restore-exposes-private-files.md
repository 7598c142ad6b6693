# A restore from the trash made private files readable

**Found by.** The independent test of the file commands, the trash and quotas.

**Symptom.** A directory of mode 700 was deleted and created again with mode 755. The restore put its files there, where
everyone could read them.

**Cause.** A merge compared only the owners.

**Fix.** `checkSubstitute` also refuses a directory that grants its group or others more. The same mistake was in two more
cases, which now use it: a directory that was renamed and replaced, and an older version of a directory that was deleted
twice. Lowering the mode instead would take access from the files that exist.

**Tests.** `access/trash-restore-exposes-private-files` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
`TestTrashRestoresNoFileIntoLessPrivateDirectory` covers the other two cases.
