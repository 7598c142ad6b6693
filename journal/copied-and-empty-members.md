# Copied and empty members were served

Found by the diagnosis of recorded failures, by the review, and by the independent test of the operator's tools. Each gave `ENOENT` for a saved name.

## Copies

`mds/copied-witness-confirms-old-metadata`, `mds/dead-witness-confirms-copied-metadata`: all members together may start beside half of the
witnesses, so that two failure domains survive a crash. That half may be a copy, or a witness that was retired while it was down.

No crash leaves a copy, and a file's birth time reveals one. A copied witness no longer counts toward that half. The member's file `origin` holds its own birth time,
and a copied member needs a majority of original witnesses, or all. `mds/dead-server-confirms-old-metadata` and `mds/old-host-serves-without-other-domain`
had come to ignore the first answer of the old member, and check it again.

The first attempt never counted a copied witness. `mds/old-host-outvotes-current-member` then waited, although a current member and a majority of the witnesses ran.
A majority for every start was not built, because two domains would not start after a crash with one down.

Volume snapshots keep birth times. Their disks equal those after a crash at the time of the snapshot, so no rule can refuse them and serve that crash:
`mds/dead-witness-confirms-reverted-volume` remains.

That pair of runs needs only the promise that two domains start after a crash of all nodes with one of them down. A start that waits for a majority of the
witnesses would refuse both.

## Copies into the existing directory

The independent test of this fix found that `rsync` skips the unchanged `origin`, and that `cp -a` into the existing directory keeps its inode:
`mds/rsync-restore-hides-copied-metadata`, `mds/in-place-copy-hides-old-host`. `cp -r` does the same: `mds/plain-copy-hides-old-metadata`. Each failed 1 of 1 runs before.

| Evidence | Reveals |
|---|---|
| The ctime of the segment with the last frame, or of a witness's file, differs from its mtime. A write makes them equal. | `cp -a` and `rsync -a`, also of an earlier release's files |
| The mtime of `origin` differs from its birth time, to which it was set. | `cp -r` of a member |

The start itself writes to those files, so the result is stored first: `origin` gets an invalid time, and so does the witness's next revision.

A rename also changes only the ctime, and `fdatasync` saves no timestamps. A power loss could therefore have made a reused segment or a new witness file look like a copy.
Both are touched and synced before their first use. `TestPreparedSegmentHasEqualTimestamps` checks that; no real power loss was tested. A full segment is touched too, or `rsync` would skip it.

Checking every segment was rejected: after a `chown -R`, each start would count as a copy until the log had been compacted.

**New bug.** The independent test of this fix ran backups that restore the atime. `cpio -a` rounds the mtime of `origin` down, which made every later start count as a copy
(`mds/backup-run-is-taken-for-copy`). Only a later mtime now counts, and the reason for the wait names the copy.
Such a backup after the member's last write leaves exactly what `cp -a` of the same files leaves, so no rule can tell them apart. With one of two domains down, that start waits
(`mds/stopped-member-backup-is-taken-for-copy`). The rule was kept, because a wait is better than old metadata.

Only an orderly stop could leave more evidence: a new file with its own birth time and the log's last position, deleted durably before the next write. A witness would need the same.
That was not built. It cannot help after a crash, which is the script's case and the one in which a domain is likely to be down.

**What remains.** `cp -r` over a witness's file is not detected, because its record is written all the time and holds no clock. That matters only in the case of
[two old members](divergent-members.md). `TestWitnessFromInPlaceCopyDoesNotOutvoteCurrentMember` has `cp -a` in that case, and failed before.

## Empty members

`mds/reinstalled-first-host-serves-empty-cluster`: an empty single member served once any data server had joined, also the emptied one of its own host.
`operator/empty-start-overwrites-dedicated-witness`: it selected the dedicated witness, and replaced its record. The current member then stopped as outdated at each start.

New metadata now serves no client and selects no dedicated witness until it has admitted two failure domains. It could not store file content before that either.
A dedicated witness is also [bound to its cluster](dedicated-witness-probe.md), and stops an empty member as a data server does.

A creation marker from `init` was not built. `init` runs on any one host, and a member also starts from flags alone, so the documented installations would wait.
A marker in the copied configuration would return with a reinstallation. Without an explicit step, an empty member beside empty servers of two
domains equals a first installation: `mds/two-reinstalled-hosts-serve-empty-cluster` remains.

The first script also showed that `status` and `wait` could fail with "the members have changed" while the cluster grew. They now try again.

## Cost

A member whose files were moved to another file system, or changed by `chown` or `chmod`, needs a majority of the witnesses for its first start.
A reused segment costs one more sync, outside the commit path. A new cluster with one
data server host takes no names. The MDS store has a new record. The speed was not measured.
