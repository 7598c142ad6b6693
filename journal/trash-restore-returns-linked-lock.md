# A trash restore returned a linked lock

**Found by.** The independent test of the operator's tools.

**Symptom.** A released lock returned beside a newer database.

**Cause.** The [fix that restores postponed links](resumed-trash-restore-loses-attributes.md) skipped the working-file checks for a symbolic
link with several names, also in a first restore. This was a regression of that fix.

**Fix.** Such a link is checked again. A neighbor that has a [tombstone](partial-trash-restore-splits-series.md) in the selection, and has not
been written since, counts as if it were still in the trash. A repeated restore therefore decides as an uninterrupted one.

**Rejected.** Ignoring restored neighbors altogether would let a second restore return a lock that the first one held back.

**Cost.** A restore of a tree with such links lists the trash and its tombstones once more.

**Tests.** `operator/trash-restore-returns-linked-lock` failed 2 of 2 runs before the fix, and passed 3 of 3 with it, as did
`operator/resumed-trash-restore-omits-linked-symlink`. `TestRepeatedRestoreDecidesOnLinkedFileAsTheFirstWould` has the rule.
