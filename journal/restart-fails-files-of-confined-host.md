# A restart failed the open files of a confined host

- **Found by** the independent tests of rights and of the Linux client.
- **Symptom:** a host with `path=` had a file open that another host moved out, or whose directory it removed. After an MDS restart, a reader got `ESTALE`, and a relayed writer `EIO`.
- **Cause:** a reclaim outside the subtree needs a proof. That was a layout, or a record that only a confined host's own removal wrote.
- **Fix:** each open of a confined host is durable. Its record has the rule's path, so it proves nothing under a narrower rule, and it limits the access of the reclaim.
- **Rejected:** writing the records at the rename or removal. A rename of a directory would have to find every open file below it, and each operator's command would need the same call.
  The existing field for recorded opens would have let a host keep its files, and root's access to them, after its `export` setting was narrowed.
- **Cost:** a confined host's first open and last close of a file each wait for a commit, which was not measured. The record's version rises from 2 to 3, and with it that of the MDS store.
- **Tests:** `access/confined-reader-loses-deleted-file-at-restart` and `linux/restart-discards-writes-of-confined-host` failed on 4edff959, and pass.
  `TestConfinedOpenIsReclaimableOnlyWithinItsFormerSubtree` covers a changed rule.

## The upgrade

The independent test of the operator's tools found that the restart of the upgrade still fails such a file, because the fourth release has stored no record of its open.
The new MDS then gets the same reclaim from that host as from one that has closed the file, or has learned its filehandle in another way. Accepting both would let a host leave its subtree,
so the reclaim is refused. Expected failure: `access/upgrade-fails-moved-file-of-confined-host`.
