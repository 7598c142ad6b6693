# A revoked writer's overwrite lost saved data

- **Found by** the review of the manual's limits. [revoked-writes.md](revoked-writes.md) has the earlier analysis.
- **Symptom:** a writer overwrites saved bytes on a mirror that the MDS cannot fence, and the other mirror is then lost. The file
  waited for `accept-unsaved`, and the saved bytes were gone.
- **Cause:** a data server kept no way back to the content with which the file had continued.

## Fix

The earlier analysis assumed that the store must keep a second live version of each block and learn of each commit. Neither is needed.

- The store is a log, so an overwritten block is still on the disk. An *undo log* keeps the pointer to it until the object's next fence.
  It is a table of the index, which the replay maintains, so it survives a crash. Up to 8 dead segments stay for it.
- The fence of an unfenced mirror carries the baseline that the file's record already had. A digest is a sum over blocks, so the store
  computes it without each suffix of the writes, and without each subset of the 32 around the baseline's write count. It rewrites the old
  blocks only if the length and the digest then equal the baseline's. Appends need no entry, because a truncate undoes them.

A missing or wrong entry can only prevent an undo, so the table needs no new format version, no backup and no rebuild.

| Option | Why not |
|---|---|
| Writes need a lease | The usual write arrives in the first milliseconds of a partition, under a valid lease. |
| Copy each block before its overwrite | A disk read and a second write for every overwrite |
| Undo by time | A write can reach the fenced mirror before the revocation and the other one after it, and so be saved. |
| Hide the file until a second mirror equals the source | Without a spare server, one outage would block it. |

**Cost:** one index entry for each write that changes an existing block, about 25 MB of memory at the limit by calculation, and up to 8 segments
while space is not low. The speed was not measured.

## A regression

The independent test of this fix restored a backup from such an outage, with that server skipped. The restore kept the old baseline, and the server's
first fence truncated 4 MiB of data that was saved after the backup. A restore now disables the undo, so the file waits for the operator as before.
`operator/restored-baseline-undoes-saved-writes` failed 1 of 1 runs before, and passed 3 of 3 after.

## Limits

The log was bounded, and dropped its oldest entries. [That is fixed](undo-log-drops-needed-entries.md), and that file has the case that remains.

## Tests

`TestSavedDataSurvivesOverwriteOnUnfencedMirror` was the expected failure, and passed 6 of 6 runs with a write before and one after the revocation.
`TestFenceUndoesWritesThatTheBaselineLacks` adds crashes and cleaning. Half of the simulation's stores undo.
