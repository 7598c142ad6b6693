# Files of Linux writers waited although every disk was intact

**Found by** the simulation and the independent test of [the rule against old disks](old-disk-wins-by-write-count.md).

| Symptom | Cause |
|---|---|
| A file waited for `accept-unsaved` after two power losses in a row, and in 7 of 4,000 simulated schedules. | A server without [sequence witnesses](sequence-witnesses.md) acknowledged flushes that nobody had recorded, as after each start and stall. And only the previous run could be confirmed. |
| With three servers, a file waited for the one that stayed down after a crash. | A flush needed one of two witnesses, so a confirmation needed both. |
| With two servers, the only restarted mirror was not served. | Its only witness was the other mirror. |

## Fix

A server acknowledges no Linux flush before two witnesses or the MDS have its sequence number. The MDS always knows its own record, and all
witnesses but one suffice, so every run can be confirmed with one server down.

- The MDS waits in a call to each server. That returns when a flush has no witnesses, or has waited 50 ms for them.
- A change of the witnesses first withdraws the old ones. That replaces the rules for stalls, and the time in which the record named none.
- A run gets no witnesses until the earlier one has been checked. The record names the latest run that failed its check, and all later ones are confirmed.

Go and FUSE writers need none of this, because their commits carry receipts.

## Cost

- With two data servers, Linux flushes wait while the MDS is down. With three, they wait if a data server is down too.
  [No rule](old-disk-wins-by-write-count.md#smaller-clusters) allows both that and a read after a crash with one server down, and only the latter is promised.
  Linux 6.1 and 6.12 waited through outages of 135 and 70 s without an error or a report. The server now also has them repeat the call every 35 s.
- The same holds in any cluster for a server that had no witnesses when the MDS failed, as in the half second after its start.
- Each admission takes one more round trip. The control protocol has two more procedures, and the server record has version 8.

Two mirrors that differ still need the operator if neither is confirmed, as when two witnesses of each are lost.
`TestIntactDisksNeedNoOperatorAfterLossOfWitnesses` is an expected failure. Only the lost witnesses could tell this state from one with an old disk.

## Tests

`TestIntactDisksNeedNoOperator` and `TestOnlyRestartedMirrorOfLinuxWriterIsServed` run on real processes, and failed 1 of 1 runs before.
`linux/absent-third-server-blocks-linux-file` was an expected failure. `TestOnlyMirrorOfLinuxWriterIsNotServedFromOldDisk`, `TestLinuxWriteWithoutWitnessQuorumWaitsForTheMDS`,
`linux/flush-waits-through-long-mds-outage` and `model/sequence_witness.pml` cover the new rules.

The simulation's operator again acts only after the loss of a disk. Its model follows the new rule, so every run has a witness.
`TestLostSequenceWitnessesKeepInvariants` keeps the former schedules, with unconfirmed runs and an operator.
