# A dead server and a domain in maintenance confirm old metadata (open)

**Found by.** The independent test of the operator's tools, in 2 of 413 random histories.

**Symptom.** An MDS on an older disk served without a confirmed directory, while three of four data servers ran.

**Cause.** By reading: only the stopped server had witnessed the change. The old metadata does not know that its sibling was declared dead,
and accepts that sibling's answer, as in [the other rollbacks](undetected-metadata-rollbacks.md).

**Fix.** None was tried; time ran out.

**Cost.** None.

**Tests.** `mds/dead-sibling-confirms-old-metadata`.
