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

The independent test of this fix found two gaps below a moved directory. A refused directory was still merged if it existed again,
and a file with a second name was not checked. A merge now follows only `EEXIST`, and an entry records the directory of the deleted
name: `access/trash-restore-exposes-nested-file` and `trash-restore-exposes-linked-file` passed 3 of 3 runs each. An entry from an
earlier release may lack that directory, and is then checked by its owner only.

A private directory above the retention left no entry at all, so nothing was checked. It is now retained while files below it are:
`access/trash-restore-exposes-file-of-removed-parent`. While the trash has entries, that costs each removal outside a retention a
walk of its ancestors, and each `rmdir` one range lookup.
