# verify passed a file without a complete mirror

**Found by.** The independent test of the operator's procedures.

**Symptom.** `verify` reported 0 problems for a file whose reads gave `EIO`.

**Cause.** The MDS listed only complete mirrors, and an empty list means a file that was never written.

**Fix.** Without a complete mirror, the MDS lists the others without a filehandle, which every release of `verify` reports.

**Tests.** `operator/verify-passes-lost-file` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
