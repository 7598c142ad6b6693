# A killed trash restore separated the names of a symbolic link

**Found by.** The author of [an earlier fix](resumed-trash-restore-loses-attributes.md), which covered only SIGTERM.

**Symptom.** After a restore was killed between two names and then repeated, they were separate files.

**Cause.** The command sent the first name alone, and only it knew the file to which the others had to be linked.

**Fix.** All names go in one request, and the MDS links them to the first that it could restore. It completes a request without its caller.

**Later.** A kill could still separate names that exceed one request of 40 KiB, until the new inode was
[put on record](partial-trash-restore-separates-links.md). `TestKilledTrashRestoreKeepsHardLinksOfSeveralRequests` covers that.

**Cost.** One request less for each such file.

**Tests.** `TestKilledTrashRestoreKeepsHardLinksOfSymbolicLink` showed one link before the fix.
`TestTrashRestoreLinksSeveralBatchesOfNamesButNoFileInTheirWay` covers a first name that exists again.
