# A single MDS acknowledged changes that no other server knew of

- **Found by** the review of the journal, and the independent test of [the first rule for confirmations](stale-server-confirms-metadata.md).
- **Symptom:** after a rollback of its disk, the MDS answered `ENOENT` for a saved directory. And with two failure domains that had
  stopped 3 s apart, it served nothing until the later one returned.
- **Cause:** no change waited for a data server, so no rule for the start could be exact. The rule that guessed from "recent" servers
  was both unsafe and too strict.

## What is possible

Take two domains A and B, and an image of the MDS from when B failed. The image and B are in the state of a crash of all nodes, in which saved data
must be readable. So the image serves, and no change may have been acknowledged with A alone. Of safety, reads with either domain,
and changes with one domain, one must go. Writes already need two domains, so changes now do too.

## Fix

- A reply that acknowledges a change waits until *log witnesses* in two domains have synced the log position. A start needs all witnesses
  outside one domain. The quorums intersect. A write layout counts as a change, because Linux saves data under it without the MDS.
- Sessions, opens and locks wait for no witness, so one server suffices for reads.
- Without a quorum, a namespace change is refused with `NFS4ERR_DELAY` before it runs. Held replies would fill the session's slots.
- A witness that is down is removed at once, because an image that still names it only demands more. A new one counts after the earlier
  witnesses have the entry that adds it. Three domains stay witnesses, or the return of a third could not end a wait.
- The time of a held reply counts against no recall or grace period, like a stall of the log.

| Option, judged on paper | Result |
|---|---|
| Hold every commit | A session needs a commit, so nothing would be readable with one server of two. |
| The three members' witness set | Its quorums count servers, so the loss of one host of two would stop the start. |
| Store the position in the object store's log | It waits behind up to 150 ms of client data, and no store would ever be quiet. |

## Cost

- With a single member, each change waits for one more round trip and sync. Changes share them, and the fastest two servers take them.
  One of 2,000 serial `mkdir` calls took 5.1, 3.8 and 3.6 ms, against 1.8, 1.7 and 1.3 ms at ae3ff52. The runs alternated on one shared disk, at a load average of 170.
- With one domain online, changes of names and attributes wait until another returns or is declared dead. That holds for three members too.
- A single member that starts while servers of two domains have just failed waits for one of them. Before, half of the domains sufficed.

## What remains

Another client can read a change before it is acknowledged. The independent test showed that [held replies blocked reads](log-witness-blocks-reads.md).
[Further rollbacks](undetected-metadata-rollbacks.md), such as that of three members, were covered later.

## Tests

`TestChangeIsAcknowledgedOnlyWithWitnessesInTwoDomains`, `TestHungWitnessIsReplacedByAnother`, `TestOnlyEnoughLogWitnessesConfirmMetadata`,
`TestSavedLogPositionSurvivesPowerLoss` and `TestOneFailureDomainServesReadsAndDelaysChanges`. The scripts
`mds/absent-server-confirms-old-metadata`, `mds/unwitnessed-metadata-rollback` and `mds/last-stopped-server-blocks-start` each failed
1 of 1 runs before, and passed 3 of 3 after.

The first two scripts required that `mkdir` succeeds without the witnesses. If it does not, they now bring the servers back and repeat it.
Five Go tests made a change with at most one domain, and timed out: `TestTruncateReachesAMirrorThatWasOffline`,
`TestRestoreKeepsTruncateThatHadReachedNoMirror` and `TestWriteOfRevokedWriterStaysWithinQuota` have one more server without a mirror, and
`TestHoleIsReadableWithoutDataServers` creates its file first. `TestMountCanBeKilledWhileItInvalidatesLockedPage` and `client/open-unkillable-behind-read` have two servers that stay running. The first version opened `log-position` for each save, which created it again
during the deletion in `TestServerWhoseDirectoryIsDeletedStops`.
It also ignored a failed sync of that file, which `TestFailedSyncIsNotTrusted` found.

A term's start index included its own first entry, which hid a rollback by one entry, and so also damage to the last frame of the log.
That was found by reading; `TestRollbackByOneChangeStopsTheMDS` covers it.
