# A restore from the trash exposes a file whose directory was renamed and removed

**Found by.** The independent test of the fixes to the servers and the operator's tools.

**Symptom.** A file is deleted from a directory of mode 700, which is then renamed and removed. A directory of mode 755 and the same owner
takes the first name. `trash restore` puts the file there, where everyone can read it. Release 573aadc does so too.

**Cause.** `checkMovedAncestors` leaves a deleted directory to the check of its own entry, but that entry has the new path.

**Not fixed.** No fix was attempted. Refusing every deleted parent would refuse each restore of a tree, whose directories get new IDs. The
check needs an index of entries by directory ID, or the ancestors' modes in each entry. Storing either changes the format.

**Tests.** `access/trash-restore-exposes-file-of-renamed-parent` is the expected failure, and failed in 2 of 2 runs.
