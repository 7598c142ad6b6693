# A change of the interval deleted scheduled snapshots

**Found by.** The independent test of the manual's workflows.

**Symptom.** `snapshot schedule --every 1h` on a schedule with `--keep 100` deleted all but 24 snapshots at once.

**Cause.** The command replaced the schedule, with the default of the omitted flag.

**Fix.** Without `--keep`, the command reads the existing schedule's count. That costs one more call.

**Test.** `operator/interval-change-deletes-scheduled-snapshots`.
