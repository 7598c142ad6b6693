# The successors of a dead writer exceed a lowered quota (open)

**Found by.** The independent test of the servers.

**Symptom.** Four files grew to 60 MiB under a limit of 46 MiB.

**Cause.** By reading: `capInheritedLimit` gives each file the whole headroom, and ignores the other files' reservations.

**Fix.** None was tried; time ran out.

**Cost.** None.

**Tests.** `access/new-writers-exceed-lowered-quota`.
