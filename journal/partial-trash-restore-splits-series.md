# A partial trash restore splits a series (open)

**Found by.** The independent test of the operator's tools.

**Symptom.** The next restore left 64 of 128 files in the trash, and exited with 0.

**Cause.** `findLatestSeries` takes the gap that restored entries leave for a pause.

**Fix.** None was tried; time ran out.

**Cost.** None.

**Tests.** `operator/partial-trash-restore-splits-series` failed 3 of 3 runs.
