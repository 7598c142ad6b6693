# A restored hard link stayed in another quota

**Found by.** The independent test of the fixes to the operator's tools.

**Symptom.** A name was restored while the file had another in a second quota. After the removal of that one, the empty directory gave
`EDQUOT`, and the file escaped its own limit.

**Cause.** A restore did not apply the rule that links cross no quota boundary.

**First fix.** It refuses such a link, whose entry stays in the trash. The charge cannot move at the removal instead, because an inode does not
know its other names.

**Cost.** The link can be restored only within the other quota, or after the other name is gone.

**Tests.** `operator/restored-link-keeps-former-quota` failed in 2 of 2 runs before the fix, and passed 3 of 3 with it.

**Undone.** The next independent test could not restore a tree whose links preceded a quota: `operator/trash-restore-refuses-older-link`.
That is worse than a wrong charge, which a rename corrects.

**Second fix.** The removal that leaves a file with one name moves its charge to that name's quota, which the table of hard links gives. No limit refuses that, because the file is in that tree already: it
has the effect of a lower limit, under which accepted writes keep their reservations. The first script failed before, and passes. It also covers links from before a quota. It costs such a removal one scan
of that table, if the cluster has a quota; not measured. A file that an earlier release has left with one name and a wrong charge keeps it until it is renamed.
