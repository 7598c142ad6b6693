# An old disk could win by its write count

- **Found by** the simulation, for the Go client; see [write-count-ranking.md](write-count-ranking.md).
- **Symptom:** both mirrors restart while Linux writes, and one has an old disk that no probe reveals. If it has more unsaved
  writes than it lacks saved ones, it overwrites a synced write.
- **Cause:** two restarted mirrors were ranked by write count, at once. That was so even with sequence witnesses.

## Fix, for four or more data servers

A mirror whose writes are witnessed outranks any write count. If two mirrors differ, the repair waits until the witnesses of the
lower-ranked one have decided. `TestConfirmedMirrorOutranksHigherWriteCount` fails without either rule.

**Cost:** such a file waits about 0.5 s longer after a power loss, or for a witness to return if two of three are down.

## Smaller clusters

These options were first rejected:

| Option | Why not |
|---|---|
| Rank by synced writes, or by the time of the last write | Only narrows it. Mirror A with {X, Y} and B with {W} is the state of two runs: in one A lost the saved W, in the other B lost the saved X. |
| Wait for the operator whenever two restarted mirrors differ | Every power loss with a write in flight would block files. |
| One witness, or both of two | While the MDS is down, a paused witness would stop writers that have two healthy mirrors. |
| Either of two witnesses | Reading needs both, so one absent server would block those files after every power loss. |

The second and the third are now built together, because each cost is a wait and the bug was a loss.

- A server has as many witnesses as there are other reachable servers, up to three, and writes to a majority. One of one or two confirms it.
  After a stall it gets the remaining servers, where it had none for 10 s.
- An unconfirmed mirror of a Linux writer never replaces a different one. If the witnesses cannot decide, the file waits for `accept-unsaved`.
  That needs both mirrors unconfirmed, as after a second power loss within about a second of the start.

**Cost:** with two or three servers, a Linux flush now takes the second sync too. When one of them fails, flushes on the others wait for up to 1.5 s,
or until the MDS is back.

`TestOldDiskOverwritesNoSyncedWriteWithTwoDataServers` gave wrong bytes in 1 of 1 runs before, on real processes, and passed 6 of 6 after.
`TestOldDiskIsNoSourceWithoutSequenceWitnesses` covers the wait.

With three servers, a sole restarted mirror is now served too. `TestOnlyRestartedMirrorOfLinuxWriterIsServedWithThreeDataServers` timed out in 1 of 1
runs before, and passed 6 of 6 after. With two that has no fix while Linux may save data without the MDS. In one execution both servers crash. In another
they lose the MDS, save an overwrite and crash, and one returns with its disk from before that. The MDS and the returned server have the same state in both.
