# The steps of a restore could not be followed

**Found by.** The independent test of the restore fixes.

**Symptom.** Step 5 of `docs/backup.md` removed the servers that are gone before their files were handled. `wait` timed out, and `remove-server` refused.

**Cause.** The step was reordered when [`stat` of an unavailable file began to wait](unavailable-file-has-size-of-backup.md). Declaring the servers dead suffices for that.

**Fix.** The step declares them dead, handles the files, and then removes the servers.

**Test.** The new order was followed once on a cluster of real processes. Only documentation changed.
