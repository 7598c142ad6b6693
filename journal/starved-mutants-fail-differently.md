# Two mutants failed with other symptoms than their own

**Found by.** The project's CI, once, beside other tests at a load average of about 150.

**Symptom.** "Repair a cleanly reclaimed file" first gave `EIO` for [a stalled client's writes](slow-client-loses-writes.md). "Copy under an open intent"
gave a write that never ended. Neither run reached the expected violation.

**Cause, inferred.** The mutations ran under `nice`, so their clusters got a tenth of the processor time of other processes.

**Fix.** They run at normal priority. Their checks are unchanged.

**Cost.** The kernel tests, which run at the same time, share the processors equally with up to four mutants.

**Tests.** The failure did not repeat: at a falling load, both mutants were detected in 4 of 4 runs with `nice` and 4 of 4 without. Without a mutation,
both tests passed 12 of 12 runs under `nice` at a load average of 165.
