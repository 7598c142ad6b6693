# `mv` replaced one of its sources

**Found by.** The independent test of the operator's tools.

**Symptom.** `mv /final/report /run1/report /final` failed for the first source, and then replaced it with the second.

**Cause.** Only a source that had been moved protected its target.

**Fix.** `mv` first finds the sources that are in the destination, and replaces none of them, in either order. `cp` already protected an
earlier source. It still overwrites a later one, as GNU cp does.

**Cost.** `mv` reads the attributes of each source and target twice.

**Tests.** `operator/move-replaces-source-in-destination` failed in 2 of 2 runs before the fix, and passed 3 of 3 with it.
`TestMoveKeepsSourceInDestination` has both orders.
