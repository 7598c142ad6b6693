# host add hung on a pipe

**Found by.** The independent test of the outside contracts.

**Symptom.** `host add NAME --output /dev/stdout | ...` never returned.

**Cause.** It read the output as an earlier certificate.

**Fix.** It refuses a pipe or a device before it opens it, at no cost.

**Test.** `operator/host-add-hangs-on-pipe`.
