# A repair stays blocked after its damage is overwritten

**Found by.** Seed 80273124 of the simulation, which also fails at 497de14.

**Symptom.** A repair was blocked by damage, and did not resume in 120 s of writes to two mirrors.

**Cause.** Probably nothing retries it while the writer holds its layout. That was not traced further.

**Fix.** None was built, for lack of time. It has not been tried on real processes.

**Cost.** None.

**Tests.** `TestRepairResumesAfterDamageIsOverwritten` is the expected failure.
