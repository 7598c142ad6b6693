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

## Reads under a write layout

A writer read the bytes from before its own saved overwrite, because its handle was older than the snapshot. Each READ reply already names the
object's last write. The Go client now compares that with its latest commit under the layout, and asks for a new layout if it is older. Its write handles also carry the sequence
number, for a layout under which it has saved nothing yet. Neither costs a request. Its readers were safe, because they get a new layout whenever they learn of a change.
`ds/reverted-vm-answers-write-layout` failed 3 of 3 runs before, and passed 3 of 3 after.

**Still open:** a Linux host with a write layout or a handle from before the snapshot. It checks no reply, and the server's state, clocks and request equal those of an
execution without the revert. Only a call to another server for each READ could tell them apart, which was not built. A reverted server that
takes enough other writes before the MDS notices also reaches any sequence number.
`ds/reverted-vm-answers-linux-writer` shows it: 3 and 2 of 20 reads were old in its first two runs, so it is marked as intermittent.
