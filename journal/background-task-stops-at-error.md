# One error stopped a background task for the whole term

**Found by** the independent review of the code. It was not seen on a running cluster.

**Cause.** The collection of the trash and of snapshots, the schedules and the quota accounting each ended at their first error. If that preceded the cleanup of interrupted snapshots, every
`snapshot create` waited until the next election.

**Fix.** Each runs again after 1 s, and after up to a minute if it keeps failing. The cleanup of interrupted snapshots is repeated only until it has succeeded, because it would delete one that is being created.

**What remains.** A record that can never be read still keeps its task from the records after it, with an error in the log each minute.

**Test.** `TestBackgroundTaskRunsAgainUntilTheTermEnds`. No test injects such an error into a running MDS. There is no cost.

## No fault of the model makes such a record

Pebble checks each block that it reads. A wrong checksum, a missing file or a read error stops the member (`checkReadError`, `OnCorruption`), and another one leads.
The log and the snapshots between members have checksums too, and a newer format is refused before any record is read. So a record that reaches a task and cannot be decoded needs a bug in its writer, or faulty memory.

Skipping it was rejected for the quotas, whose usage would then be wrong without a report. It was not built for the other tasks.
`TestUndecodableScheduleHidesTheLaterOnes` plants such a record.
