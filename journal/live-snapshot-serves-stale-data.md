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

## Linux hosts

Linux checks no reply. With a paused MDS, a host read the bytes from before its own saved overwrite in 3, 2 and 4 of 20 files (`ds/reverted-vm-answers-linux-writer`).

The first analysis said that the server's state and the request equal those of an execution without the revert. It overlooked TCP: a revert breaks every
connection that has carried data since the snapshot. That host must reconnect, and so must the MDS, which then repeats the admission.
A Linux READ is now answered only once the MDS has called on an admitted connection since the READ's connection was accepted. The MDS does so every 500 ms,
and at once when the server ends its pending call. After 2 s the READ gets `NFS3ERR_STALE`, so the host tries the other mirrors. No message has changed.

**Cost:** one round trip and a sync of the MDS's log for a READ in the first 500 ms of a connection. A connection that starts during an MDS outage serves no
Linux READ until the MDS returns. Earlier connections go on (`linux/reconnected-read-outlasts-mds-outage`, 1 of 1 runs on each of 6.1 and 6.12).

**Tests:** the script passed 3 of 3 runs, one of them on 6.1. In the last two it also required that all 20 reads return the overwrite.
`TestLinuxReadOnNewConnectionWaitsForTheMDSOnce` and `TestAwaitContactEndsThePendingCallOfTheMDS` have the rule.

## A witness call hid the revert

With the single witness set, `ds/reverted-vm-answers-linux-writer` read old bytes after the MDS had resumed, in 4 of 12 runs, and no rollback was logged. The idle server's state saves had
raised its sequence number during the pause. The MDS's witness call then raced with its check of the disk, and advanced the log position, which the run accepted because its snapshot was admitted.
A witness call now advances it only on a connection that a probe has followed (`TestWitnessCallOnNewConnectionAdvancesThePositionOnlyAfterAProbe`).

The stored record still takes the position, because a new witness needs it from its first call. A reverted run that restarts between such a call and the check can therefore still pass.

## What remains

A connection that is idle from the snapshot to the revert survives. Its host can read old bytes until the MDS notices:
13 of 20 reads in `ds/reverted-vm-answers-idle-linux-reader`, an expected failure. There the host and the server are in the states of an MDS outage
without a revert, so a server that refuses this READ must refuse every Linux READ during an outage.

That was built, with a call of the MDS after each READ. The script passed 1 of 1 runs, with none of its 20 reads answered. But an MDS outage alone then stopped
all Linux reads, and `linux/reconnected-read-outlasts-mds-outage` timed out in its first read. Each READ also waited for the MDS's log. It was not kept.
Its latency could not be measured at a load average of 100: the medians were 3.4, 3.1 and 1.5 ms, against 1.3, 1.9 and 3.2 ms.

By the code, the MDS also misses a revert if it has not reached the server since the snapshot, because it asks the sequence witnesses only about finished runs.
