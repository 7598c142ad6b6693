# A snapshot restore left a link to a live file in the trash

**Found by** the second independent test of the operator's tools.

**Symptom.** After a restore had undone a rename, `trash restore` returned the newer name as a hard link. An overwrite of that "deleted" file replaced the live one.

**Cause.** The restore links the former name, and then removed the newer one as `rm` would.

**Fix.** The names of a file that has got a name back bypass the trash. The snapshot that precedes the restore has them.

**Cost.** The restore keeps the IDs of the renamed files in memory. **Test.** `operator/snapshot-restore-leaves-link-in-trash` failed before.

## An unrelated directory became audited

An independent test with random histories found this in 1 of 148. A directory that had taken the path of an audited one became its replacement. The restore then created that
directory's former path again, found its ID among the roots, and audited the copy too, so the undo failed. It now uses the roots from before the restore.
`operator/snapshot-restore-audits-unrelated-directory` failed before.
