# A stalled repair ignored new damage

**Found by** the independent test of the metadata server. One server of three was down, so the repair of a first damaged block could not complete.
Reads of a second block, damaged on the other mirror, then failed for 70 s, although an online mirror had it.

**Cause.** A report of damage was ignored while the file had that kind of evidence. A stalled repair keeps its evidence and fences no more.

**Fix.** Each mirror remembers whether its damage is known, and a report for any other restarts a stalled repair. A running repair still ignores
reports: each would abort its copy, which notices the damage by itself. The fix has no cost.

**Tests.** `mds/blocked-repair-ignores-damage` failed 1 of 1 runs at 573aadc, and passes 1 of 1. `TestStalledRepairHealsNewDamage` has the case without processes.
