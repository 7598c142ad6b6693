# The retry of a blocked repair made a direct write return 0

**Found by.** The independent test of the last server fixes.

**Symptom.** A Linux 6.1 host wrote intact blocks of files that had a lost block. With no further fault, an `O_DIRECT` write returned 0.

**Cause.** The [periodic retry of a blocked repair](overwritten-damage-blocks-repair.md) recalled the writer's layout. Linux 6.1 can return 0
for a direct write that a recall interrupts.

**Fix.** The retry leaves out Linux writers. The other rule of that change has no timer.

**Cost.** If a Linux host overwrites the damage, the repair again stays blocked until it returns its layout.
`TestRepairResumesWhileLinuxOverwritesDamage` is the expected failure. Reading the source's damage count without a recall was not tried,
for lack of time.

**Later.** The periodic scan now asks the source for its count of damaged blocks, by a status query that refuses no write. It recalls the layout only once that is zero.
`TestRepairResumesOnceLinuxHasOverwrittenDamage` failed before on real processes, and the expected failure is strict.

**Tests.** `linux/damage-retry-makes-direct-write-return-zero` failed 1 of 1 runs before, in which 9 of 3034 writes returned 0, and passed
3 of 3 after. `TestDamageRetryRecallsNoLinuxWriter` has the rule.
