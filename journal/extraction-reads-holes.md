# `orphans extract` read every hole

**Found by.** The independent test of the fixes to the operator's tools.

**Symptom.** An orphan with a hole of 4 TiB delayed all later ones beyond the test's 30 s.

**Cause.** It had [the mistake of `verify`](verify-reads-holes.md).

**Fix.** After a chunk of zeros, it seeks the next data.

**Cost.** One more call after each such chunk.

**Tests.** `operator/extraction-reads-holes` failed in 2 of 2 runs before the fix, and passed 3 of 3 with it.
