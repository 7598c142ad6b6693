# A repaired old disk was taken for an old one again

## How it showed

In the final long run of the simulation, writers made no progress for seeds 90057856 and 90172093. In both, a store was
rolled back and repaired. Later both mirrors crashed during a Linux write, and the file waited for `accept-unsaved`.
On real processes, the file also waited if that store was its only reachable mirror, and the log reported an old disk again.

## Cause

A [sequence witness](sequence-witnesses.md) only raises its number, but a rolled-back store counts on from a lower one.
Until the store had passed the former number, the check of each restart failed.

## Fix

The MDS reads a witness's number before it assigns that witness, and omits it while the number is above the store's recorded
one or the call fails. Every number on an assigned witness is then one that the current disk has reached. With fewer than two
witnesses the MDS records the flushes, as in a cluster of two servers. The check of a restart is unchanged.

Two options were dropped on paper. Lowering a witness's number is unsafe if that call arrives late, and a number for each
run changes the format and the protocol. The MDS's own number and the receipts do not have the mistake: an admission lowers both.

## Cost

Until a rolled-back store has passed its former number, Linux flushes to it need the MDS, and the MDS reads up to three
witnesses twice a second. Otherwise each new witness costs one read.

## Tests

- `TestRepairedOldDiskIsConfirmedAfterNextRestart`, on real processes, failed 2 of 2 runs before the fix and passed 45 of 45
  under load after it. Its first version failed 2 of 21, because the repair moved the mirror to the third server, which is now drained.
- `TestWitnessWithHigherSequenceIsNotAssigned` checks the rule.
- The simulation has its own model of the registry, which got the same rule. `TestRestartIsConfirmedAfterRepairedRollback`
  replays both seeds, whose traces are unchanged up to the restart after the rollback's repair.
  50,000 schedules of each of five kinds from seed 91000001 passed, and so did 200,000 of each of the three affected kinds from 90000001.
