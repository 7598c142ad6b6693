# A repair stayed blocked by damage that it could have healed

**Found by.** Seed 80273124 of the simulation, which also fails at 497de14.

**Symptom.** A repair was blocked by damage, and did not resume in 120 s of writes to two mirrors.

**Cause.** There were two. In that seed, a replaced mirror had the intact block, but its full server refused the healing. The server got
space after the source was chosen and before the stall, which recorded the new registry version and so missed the change. The first guess,
that nothing retries the repair while a writer holds its layout, was also true: an overwrite of the damage went unnoticed.

**Fix.** A round with a damaged source starts again once a mirror that refused copies accepts them. Reachable mirrors already had that rule,
and the other stalls evaluate their cause when they record the version. A stall with a damaged source also expires 30 s after a write grant,
plus 1 s for each MiB of data. The next scan of the repair queue then recalls the writer,
[unless it is a Linux host](damage-retry-makes-direct-write-return-zero.md).

**Cost.** The writer of a file with a lost block is paused at that interval, for a round that can read the damaged mirror. A first version
waited in the driver, which would have kept its space reservation for the whole delay.

**Tests.** `TestRepairResumesAfterDamageIsOverwritten` replays the seed, and passes with the first rule alone.
`TestHealingIsRepeatedIfFullServerGetsSpaceBeforeTheStall` fails without that rule. `mds/overwritten-damage-blocks-repair` failed 2 of 2
runs without the second, and passed 1 of 1 with it. `TestOpenFileResumesRepairAfterDamageIsOverwritten` has that rule.
