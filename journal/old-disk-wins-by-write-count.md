# An old disk could win by its write count

- **Found by** the simulation, for the Go client; see [write-count-ranking.md](write-count-ranking.md). The case of Linux is
  reproduced only in a unit test.
- **Symptom:** both mirrors restart while Linux writes, and one has an old disk that no probe reveals. If it has more unsaved
  writes than it lacks saved ones, it overwrites a synced write.
- **Cause:** two restarted mirrors were ranked by write count, at once. That was so even with sequence witnesses.

## Fix, for four or more data servers

A mirror whose writes are witnessed outranks any write count. If two mirrors differ, the repair waits until the witnesses of the
lower-ranked one have decided. `TestConfirmedMirrorOutranksHigherWriteCount` fails without either rule.

**Cost:** such a file waits about 0.5 s longer after a power loss, or for a witness to return if two of three are down.

## Still open without witnesses

`TestOldDiskIsNoSourceWithoutSequenceWitnesses` is an expected failure. None of these options was built:

| Option | Why not |
|---|---|
| Rank by synced writes, or by the time of the last write | Only narrows it. Mirror A with {X, Y} and B with {W} is the state of two runs: in one A lost the saved W, in the other B lost the saved X. |
| Wait for the operator whenever two restarted mirrors differ | Every power loss with a write in flight would block files. |
| One witness, or both of two | While the MDS is down, a paused witness would stop writers that have two healthy mirrors. |
| Either of two witnesses | Reading needs both, so one absent server would block those files after every power loss. |
