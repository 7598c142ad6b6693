# Checks of snapshots and clones through faults

All runs were on one machine with 32 cores, at load averages of up to 250.

## Device faults

`ds/clones-survive-device-faults` changes clones and snapshots on four hybrid stores through rebuilds, drains, crashes, MDS restarts, and the loss or rollback of either device.
After each fault, as soon as the cluster is Healthy, it kills each server in turn and reads everything with a new client. CI runs 3 faults.

With `FAULT_COUNT=16`, the seeds 104, 105 and 111 to 120 passed: 192 faults, and over 44,000 reads of files. Seeds 101 to 103 stopped at a mistake of the script, which then assumed one fast directory for each server.
Those runs used b31990df, the last five with the fixes of the metadata restore.

## Simulation seeds and mutants

`TestUndoKeepsWritesThatBothMirrorsHad` has the three seeds that had failed. The three mutants of `PlanClone` that had survived are in `test/mutation`, and each is detected.

## A writer during a rebuild

`bench/writer_in_rebuild.sh` appends to random files of a tree with a snapshot schedule, while a lost server's mirrors are rebuilt over a link of 100 Mbit/s. Three alternating runs:

| Files of 1 MiB | Rebuild, s | Appends | Median wait, s | Longest wait, s |
|---|---|---|---|---|
| 150 | 10, 10, 11 | 6, 5, 7 | 1.58, 2.26, 0.81 | 2.56, 2.48, 2.01 |
| 1,500 | 87, 89, 89 | 53, 56, 57 | 0.99, 0.92, 0.93 | 2.99, 2.47, 2.45 |

The wait does not follow the backlog. It does follow the file's size, because the first write after a snapshot waits for one copy of it: an independent test saw 33 s at 60 Mbit/s.
That test also saw a rebuild take 2 to 3 times the lost space, in 3 of 7 runs.
A later experiment rebuilt a file of 16 MiB and its 12 snapshots on 5 servers. All versions went to one server in 4 runs without a writer, and in 3 of 4 with one at 60 Mbit/s. In the last,
one version went to a second server, which thus stores all its blocks again. No server was logged as slow, but 16 copies had failed. The probable cause is the suspension of a
target after three failed copies. That rule stays, because a file must regain its second mirror even if the server of its family takes no copy.

## A test that had become weaker

`ds/deleted-versions-block-freeing-of-space` had lost its limit of 30 s, which a loaded machine exceeds. A limit on the data server's CPU time, of two thirds of that for the setup, was tried and removed.
The ratio was 0.13 to 0.28 in four runs and 0.75 in a fifth, whose write took 26 s. The cause of that spread was not traced; the concurrent write and its cleaning are in that time.
`TestDeletionOfVersionsTakesLinearWork` counts allocations instead, which no load changes. The script kept its timeout of 60 s, which the fourth release exceeds, and [now has it as CPU time](timing-dependent-tests.md).
