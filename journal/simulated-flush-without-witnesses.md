# The simulation gave sequence witnesses to a run that has none

## How it showed

The final long run of the simulation reported a stale read for seed 90019787 with `LosesSequenceWitnesses`.

1. Store 1 restarts from run 2 into run 39. Before the witnesses of run 2 are checked, Linux saves two writes on it.
2. The store is rolled back from sequence number 16 to 14, and restarts.
3. The check marks run 2 as unconfirmed. Run 39 counts as confirmed, so the old disk becomes the source.

## Cause

The model was wrong. It recorded every Linux flush on the witnesses. The real MDS assigns none while an earlier run is
unchecked (`maintainSequenceWitnesses`), and `Reporter.AwaitRecord` then waits until the MDS has durably recorded the number.
The admission in step 2 therefore finds 14 below 16. The model had the rule that confirms such a run, but not that record.

## Fix

The simulated MDS records the flushes of a run without witnesses. The flush does not wait for the MDS, so the model still
saves every write that it saved before. No invariant, fault or seed changed, and no production code, so there is no cost.
The other run without witnesses in the model is the one [after a rollback](witness-ahead-after-rollback.md).

## Tests

- `TestRollbackIsDetectedWhileEarlierRunIsUnchecked` replays the seed. The same admission, at 8.675 s, now detects the rollback.
- `TestOldDiskIsDetectedWhileEarlierRunIsUnchecked` performs the steps on real processes. It passed 5 of 5 runs with the
  unchanged programs, and 45 of 45 under load with the current ones. With a DS that does not wait for the MDS, it read the
  old disk in 1 of 5 runs: a probe between the image and the crash also reveals the rollback.
