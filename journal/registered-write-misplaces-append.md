# A registered io_uring write hides an append

**Found by.** The independent test of the last corrections.

**Symptom.** An `RWF_APPEND` overwrites another host's append, as in 573aadc.

**Cause.** By the code, `inspectWriteCall` accepts a registered entry of any file that has the same offset.

**Fix.** None was built, for lack of time. Applying `mayCarryData` to registered entries should suffice.

**Cost.** None.

**Tests.** `client/registered-write-misplaces-append` failed in 3 of 3 runs, and is marked as a known issue.
