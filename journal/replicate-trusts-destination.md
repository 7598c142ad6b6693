# replicate trusted that its destination was as it had left it

**Found by.** The independent tests of the operator's tools, of the manual's workflows and of the outside contracts.

**Symptom.** `replicate` printed "equals snapshot" for a replica that lacked files for good: after a run with the backup disk unmounted, with disks in rotation, after a
metadata restore of either cluster, and after an interruption and a removal. Other untouched replicas were refused for ever, and each failed run left a snapshot.

**Cause.** The state was bound only to the host name and the path, and only changed paths were examined, by size and mtime.

**Fix.** Each run lists the whole destination beside the new snapshot. The state's name has the ctime of the destination's root at the last check. A file with a later ctime
is compared by content, and so is every file if the root has another ctime or the state has none, as with a replica of the fourth release. A missing file is copied, other
attributes or links are corrected, and a file whose content no state has is named and refused. A partial state is deleted once no file of the destination depends on it.
A renamed file is linked into a private directory first, and copied if that fails. A failed path stops no other.

**Rejected.**

| Option | Why |
|---|---|
| The state's name in an xattr of the root | It finds no edit, makes the root unequal, and is copied with a tree. |
| A hash of all inode numbers and ctimes | After any interruption it can only say that something differs, so every file would be read. |
| A state for each disk | Disks could rotate, but a retired disk would retain its snapshot for ever. |
| Recording the ctime only at the end of a run | A first copy that is stopped each morning would spend each night on reading the previous night's files. A run records it every 10 s. |

**Remaining.** A disk that returns with an outdated file is refused
until that file is removed, because no snapshot has its content any longer.

**Regressions, found by the independent test of this fix.** An unreadable directory kept every state, so each failed run left a snapshot again; a state in which
the path is unreadable too now goes (`operator/unreadable-directory-accumulates-replica-snapshots`). An I/O error during the comparison kept them all too. A state's name now has a hash of the paths that its run skipped,
and a run that skips the same ones does not need it for them (`operator/failed-comparisons-accumulate-replica-snapshots`). A new mtime within the
former one's whole second was taken for the destination's rounding (`operator/replicate-keeps-whole-second-mtime`).

The same test showed that a renamed file was deleted and sent again after a killed run, as in the fourth release, which loses it if the source has lost it
(`operator/replicate-deletes-last-copy-of-renamed-file`). Each former name now carries its states.

**A mistake that only a timing run showed.** The first checkpoint renamed the snapshot that the run was reading by name, so every run of over 10 s failed with `ENOENT`.
No test had lasted that long. A second snapshot now carries the checkpoint (`operator/long-replication-loses-its-snapshot`).

**Cost.** A run's time now depends on the size of the tree, and it keeps each directory and linked name in memory. The first run after the upgrade reads both trees.

**Tests.** `TestEverySuccessfulReplicationLeavesAnEqualDestination`, `TestReplicateReadsAReplicaThatThePreviousReleaseHasConfirmed`, and in `operator/`:
`replicate-reports-stale-directory-as-equal`, `replicate-accepts-rotated-disk`, `replicate-accepts-outdated-destination-cluster`, `replicate-accepts-replica-newer-than-restored-source`,
`replicate-fills-replaced-disk-with-changes-only`, `replicate-misses-removed-directory-after-interruption`, `resumed-replicate-skips-replaced-hard-link`, `replicate-misses-changed-permissions`,
`replicate-rejects-its-own-file-with-early-mtime`, `interrupted-replicate-never-resumes-after-symlink`, `new-backup-disk-stops-replication`, `replicate-fails-for-move-between-quotas`,
`failed-replicate-runs-accumulate-snapshots` and `replicate-resends-renamed-file`.

## Changes during a run

The root's final ctime vouched for every earlier ctime, also that of a foreign change during the run. A run now ends with a second listing of the destination. It compares each
file whose ctime is neither from before the run nor one that it has seen or caused, fails for a difference, and deletes its checkpoint. `operator/replicate-misses-change-during-run` shows it.
The independent test of this fix deleted a file instead, so the listing also counts the entries (`operator/replicate-misses-deletion-during-run`).

Vouching only for the time before the run would need no listing, but would read every copied file again in the next run.

The cost is that listing and a `stat` of each written file; not measured.

## Another replica after a kill

New seeds of the random test failed in 7 of 12 runs, 5 of them with a false success. A killed run leaves the root's ctime above the recorded one, so any later ctime was accepted, also that
of an older replica which `mv` had put at that path. A partial state's name now has the root's inode number (`operator/replicate-accepts-swapped-directory-after-kill`), and 16 new runs passed.

## Checkpoints and swapped subdirectories

A checkpoint vouched without that listing, so a kill hid a change from earlier in the run (`operator/killed-replicate-misses-change-during-run`). A listing every 10 s had been rejected, because it
would dominate a large run. Each checkpoint now lists the destination, and the next one waits ten times as long as that took. A difference only cancels the checkpoint, because it can be a file that
the run is changing. A copy of 3,020 small files still saved all three of its checkpoints, to a directory and to a cluster.

Renaming a directory changes no ctime below it. The listings therefore compare every file of a directory whose inode is not the one that the run has inspected or created. After a killed or failed run, the
next one compares each subtree whose root and parent both have a ctime after the last check, as it did after a complete one. `operator/replicate-misses-swapped-subdirectories` failed for both cases before.

**Cost.** The listings take up to a tenth of the run's time, beside the copies. A run that is killed before its first checkpoint, during one, after a canceled one or after its last copy makes
the next one read the subtrees that it has changed.

**A regression, found by the independent test of this fix.** The removal of one name gave an outdated file a new ctime, and its difference canceled every checkpoint until it was replaced. A checkpoint
now accepts a file that equals an earlier state at its path (`operator/linked-file-cancels-replica-checkpoints`).

## A change beside the run's own

No ctime tells a change between the run's own rename, link or `utimensat` of a file and its next `stat` from that call. For a copy, the interval starts with the read of the temporary file.
`operator/replicate-misses-change-beside-its-own` stops the run in that call, and is an expected failure.

**Attempt.** A build that trusted none of its own ctimes, and so compared each file that it had touched, passed that script. One run each, with 256 MiB and a limit of 50 MiB/s:

| Run | Now | That build |
|---|---|---|
| First copy | 5.4 s | 10.5 s |
| After the rename of its directory | 0.07 s | 5.2 s |

A renamed project would cost its whole size on the link, against the manual. A comparison has no checkpoint inside it either, so a run that is stopped each morning could never end after a large rename.
That is worse than the bug, which needs a second writer in the destination at that moment, so it was not kept.
