# A read of a block that no repair could heal never ended

- **Found by** the independent test of [the fixes beside shared damage](shared-damage-leaves-one-mirror.md), which made the state more common.
- **Symptom:** a block was damaged on two complete mirrors, beside an incomplete third one. A read that began during a restart never got `EIO`, and the repair started again several times a second.
- **Cause,** by the code: only the file's entry in memory records that the repair has tried all mirrors. It was evicted between two retries of the reader, so each retry started a new repair.
- **Fix:** the request keeps the entry, waits for the running repair, and reads again.
- **Cost:** such a request occupies its slot during that wait.
- **Test:** `ds/read-of-damaged-block-never-ends`. The bug needs a repair that is faster than the reader's backoff. Before the fix it failed 3 of 4 runs, and 0 of 2 on overloaded cores.
