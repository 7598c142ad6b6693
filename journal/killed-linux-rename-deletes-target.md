# A killed Linux rename deletes its open target

This bug is fixed only for a file that the renaming host has created in that directory, and has not looked up or listed since.

- **Found by** an independent test of the Linux client. Jobs that replaced an open checkpoint in a loop got SIGTERM, and 9 of 60 lost it.
  An MDS restart in such a rename gave other hosts `ENOENT`. Release 573aadc has both bugs.
- **Cause:** Linux [first renames the target](linux-failed-rename.md) to `.nfsXXXX`. A process that is killed in that RENAME never sends the second one,
  and its close removes the temporary name. A restart forgets that other hosts must wait for the second one.
- **Fix:** the MDS executes the first RENAME as a link where it cannot be an unlink. `nfs_unlink` sends that RENAME only for an inode without
  `NFS_INO_PRESERVE_UNLINKED`. A creating OPEN sets that flag under the directory's lock, and only a later lookup or listing can make an inode without it.
  The host must name Linux 6 or later in its EXCHANGE_ID, because older kernels may lack the flag.
- **Still open:** any other target, and one created before the last MDS restart. An unlink beside a first OPEN by filehandle sends OPEN, RENAME, CLOSE and REMOVE,
  as the killed rename does.
- **Failed attempts:** a link for every file that the host has open passed the killed jobs, but left 17 of 120 names after successful unlinks beside opens.
  With the further condition that the file be open, 1 of 182 RENAMEs was no link, and 1 of 60 jobs lost its file. Probably its CLOSE had overtaken the RENAME.
- **Tests:** `TestSillyRenameKeepsTheNameUnlessItMayBeAnUnlink`, and `linux/killed-rename-keeps-opened-target`, which lost 5 of 177 checkpoints without the fix
  and passed 3 of 3 runs with it. `linux/unlink-beside-open-removes-name` guards against the first attempt. The finder's scripts
  `linux/killed-linux-rename-deletes-target` and `linux/restart-in-linux-rename-hides-target` now list the directory before each open, and show the open part.
- **Cost:** the file has two links between the RENAMEs, and the trash lists it under both names. Other hosts no longer wait for such a rename.

**Regression.** The independent test of this fix moved a file out of its directory and back. A successful `unlink` then left its name. A link or a move into the
directory now ends the record of the creation. `linux/unlink-of-returned-file-keeps-name` failed in that test, and passed 3 of 3 with this.

The next independent test showed that this also covered a file that is published by `link` and `unlink` in its own directory. Its first link now keeps the record.
`linux/killed-rename-deletes-linked-target` lost 18 of 361 files in its one run before, and passed 3 of 3.
