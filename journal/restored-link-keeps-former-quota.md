# A restored hard link stayed in another quota

**Found by.** The independent test of the fixes to the operator's tools.

**Symptom.** A name was restored while the file had another in a second quota. After the removal of that one, the empty directory gave
`EDQUOT`, and the file escaped its own limit.

**Cause.** A restore did not apply the rule that links cross no quota boundary.

**Fix.** It refuses such a link, whose entry stays in the trash. The charge cannot move at the removal instead, because an inode does not
know its other names.

**Cost.** The link can be restored only within the other quota, or after the other name is gone.

**Tests.** `operator/restored-link-keeps-former-quota` failed in 2 of 2 runs before the fix, and passed 3 of 3 with it.

**Undone.** The next independent test could not restore a tree whose links preceded a quota: `operator/trash-restore-refuses-older-link`.
That is worse than a wrong charge, which a rename corrects. The first script is an expected failure.

**Considered.** The table of hard links does give the remaining name, so a removal could move the charge. It cannot be refused, though, so it
would bypass the other quota's admission and take bytes that are reserved for accepted writes. This was judged by reading, and not built.
