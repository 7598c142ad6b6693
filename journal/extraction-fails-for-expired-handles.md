# orphans extract failed when its handles expired

**Found by.** The independent test of the operator's tools, from the code.

**Symptom.** After an export change during the extraction, 199 of 400 objects failed. An hour's work would do the same, and a repeated run starts at the first object.

**Cause.** The handles of 512 objects are signed at once, and were never renewed.

**Fix.** A stale handle makes the command list that page again, and continue at the same offset. It costs nothing otherwise.

**Test.** `operator/extraction-fails-for-expired-handles`.
