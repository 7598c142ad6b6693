# A clone never regained its second mirror

**Found by.** The independent test of the data path. The wait for released reservations was a known issue.

**Symptom.** After the replacement of a disk that was 55% full, a snapshot stayed at risk for good, although its copy needed 4 KiB.

**Cause.** A repair required the full size of each clone on a server that already had its family. A repair that had stalled beside the reservations of others
was tried again only after a minute.

**Fix.** When a clone finds no target, its driver takes a sample of up to 1,024 blocks from the source, and asks each possible target which of them it lacks.
The requirement and the reservation shrink by the shared part, less three standard deviations. The end of a reservation that has kept a file from a server starts a scan of the queue.

**Rejected.** The difference between the family's sizes on both servers: it is too low if the target has other members, and a copy that does not fit fills its target.
Digests of whole pages: one changed block in each MiB makes a database count in full.

**Cost.** Two new control procedures, called only for a clone without a target. Not measured.

**Tests.** `ds/clones-never-regain-second-mirror` fails on 4edff959. `TestReleasedSpaceWakesStalledRepair` replaces `TestReleasedSpaceWakesNoStalledRepair`, which required the bug.
`TestCloneReservesOnlyTheBlocksThatItsTargetLacks` and `TestSamplesRevealTheBlocksThatAFamilyLacks` cover the parts.
