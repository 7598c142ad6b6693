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

The second and the last are now built together, because each cost is a wait and the bug was a loss.

- A server has as many witnesses as there are other reachable servers, up to three. It writes to half of them, and a majority confirms it.
  After a stall it gets the remaining servers, where it had none for 10 s.
- An unconfirmed mirror of a Linux writer never replaces a different one. If the witnesses cannot decide, the file waits for `accept-unsaved`.
  That needs both mirrors unconfirmed, as after a second power loss within about a second of the start.

**Cost:** with two or three servers, a Linux flush now takes the second sync too. If the third server stays down after a power loss, a file whose
mirrors differ waits for it, or for the operator once it is dead: `linux/absent-third-server-blocks-linux-file` showed that. Only that server may know of a
write that an old disk lacks. Letting the other witness decide alone after the dead verdict ended the wait. That was undone, because the quorums
no longer intersected, so an old disk could be confirmed.
Skipping the wait if one mirror is a prefix of the other would cover appenders, and was not built.

`TestOldDiskOverwritesNoSyncedWriteInSmallCluster` gave wrong bytes in 1 of 1 runs before, on real processes with two servers, and passed 3 of 3 after.
`TestOldDiskIsNoSourceWithoutSequenceWitnesses` covers the wait.

**Failed attempt:** writing to both of two witnesses. One could then confirm, so a sole restarted mirror was served with three servers, in 6 of 6 runs.
But with the MDS and one server down, no Linux write was acknowledged, and `TestErrorDuringOutageIsRepairedFromTheOtherMirror` timed out on a real kernel.
[A later fix](unconfirmed-intact-disks.md) accepts that cost.

The two goals exclude each other below four servers. In one execution both mirrors crash. In another they lose the MDS and any third server, save an
overwrite and crash, and one returns with its disk from before that. All running servers have the same state in both.
