# A data server that resumed from a live snapshot served old data

- **Found by** the independent test of the data server, with QEMU.
- **Symptom:** after a virtual machine was reverted with its memory, 9 of 20 files returned old bytes, and the cluster was Healthy.
- **Cause:** the rollback check ran only for a new boot ID, and probes hid a lower sequence number with `max`.
- **Fix:** every admission and probe compares the current sequence number with the one that was recorded before the call. An
  admission also compares the [log position](abandoned-disk-history.md), which a reverted server cannot advance by itself. The MDS
  then records a rollback and makes the server start a new run, because the old one has reverted fences and valid filehandles.
- **Cost:** one more field in the identity and one more control call. Older programs ignore the field.
- **Tests:** `TestRunThatResumesFromSnapshotIsOldAndIsReplaced`, `TestEndedRunIsReplacedOnTheSameStore`. The script
  `ds/reverted-vm-serves-stale-data` failed 1 of 1 runs before, and passed 3 of 3 after.

## Reads before the MDS notices

With a paused MDS, 9 of 20 reads through a mount returned old content, in 3 of 3 runs of `ds/reverted-vm-answers-old-layout`.

A lease would not close that, because the snapshot restores the clocks and the rest of the lease. A read handle now has the boot ID plus
the sequence number that the MDS has recorded, and a run accepts it only once it has reached that number. The script passed 3 of 3 runs.

**Cost:** data servers of 573aadc refuse such handles, so they must be upgraded before the MDS, as the upgrade steps already said.

**Still open:** a handle from before the snapshot. The server's state and the request equal those of an execution without the revert, so only a
call to another server for each read could tell them apart. Write layouts have no number, because Linux identifies a mirror by its handle, and a reverted
server that takes enough writes reaches any number. `ds/reverted-vm-answers-write-layout` is the expected failure, and failed 2 of 2 runs.
