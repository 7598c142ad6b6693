# The orphans of a copied archive lacked its final zeros

**Found by.** The independent test of the operator's tools.

**Symptom.** A tar archive was copied in after the backup. Its orphans had 8,192 of 10,240 bytes. Release 573aadc lost only whole chunks of
zeros.

**Cause.** `cp` made the final zeros a hole by a truncate, which no object records.

**Fix.** `cp` writes the last byte.

**Cost.** A local copy that ends in a hole has one more block.

**Tests.** `operator/orphan-of-copied-archive-is-short` failed in 2 of 2 runs before the fix, and passed 3 of 3 with it.
