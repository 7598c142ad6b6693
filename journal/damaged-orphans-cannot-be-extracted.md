# One damaged block made a whole orphan unreadable

**Found by.** The independent test of the operator's tools.

**Symptom.** With one damaged block in each of a file's two orphans, `orphans extract` wrote nothing.

**Cause.** The first read error discarded the output.

**Fix.** The intact blocks go to `FILE.SERIAL.damaged`. The command prints the missing ranges and fails.

**Cost.** A damaged orphan is read again from its start.

**Tests.** `operator/damaged-orphans-cannot-be-extracted` failed in 2 of 2 runs before the fix, and passed 3 of 3 with it.
