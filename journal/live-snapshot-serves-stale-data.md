# A data server that resumed from a live snapshot served old data

- **Found by** the independent test of the data server, with QEMU.
- **Symptom:** after a virtual machine was reverted with its memory, 9 of 20 files returned old bytes, and the cluster was Healthy.
- **Cause:** the rollback check ran only for a new boot ID, and probes hid a lower sequence number with `max`.
- **Fix:** every admission and probe compares the current sequence number with the one that was recorded before the call. An
  admission also compares the [log position](abandoned-disk-history.md), which a reverted server cannot advance by itself. The MDS
  then records a rollback and makes the server start a new run, because the old one has reverted fences and valid filehandles.
- **Cost:** one more field in the identity and one more control call. Older programs ignore the field.
- **What remains:** a reverted process cannot know that it was reverted. Until the MDS reaches it, it answers clients that still
  hold a layout from before the snapshot. A lease would close that, but Linux must be able to save data while the MDS is down.
- **Tests:** `TestRunThatResumesFromSnapshotIsOldAndIsReplaced`, `TestEndedRunIsReplacedOnTheSameStore`. The script
  `ds/reverted-vm-serves-stale-data` failed 1 of 1 runs before, and passed 3 of 3 after.
- **Expected failure:** `ds/reverted-vm-answers-old-layout` shows that remainder with a paused MDS. 9 of 20 reads through a mount
  returned old content in 2 of 2 runs that waited 3 s after the revert. A run without that wait showed none.
