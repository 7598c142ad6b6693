# A snapshot restore left a link to a live file in the trash

**Found by** the second independent test of the operator's tools.

**Symptom.** After a restore had undone a rename, `trash restore` returned the newer name as a hard link. An overwrite of that "deleted" file replaced the live one.

**Cause.** The restore links the former name, and then removed the newer one as `rm` would.

**Fix.** The names of a file that has got a name back bypass the trash. The snapshot that precedes the restore has them.

**Cost.** The restore keeps the IDs of the renamed files in memory. **Test.** `operator/snapshot-restore-leaves-link-in-trash` failed before.
