# A stalled disk caused repeated purges of the trash

**Found by.** The independent test of the fixes to the operator's tools.

**Symptom.** During a stall of 8 s, 32 to 38 MiB were purged where 11 sufficed.

**Cause.** Each purge assumed that its space was reported after 2 s.

**Fix.** The next purge on a server waits until that server has confirmed the deletions.

**Cost.** Writers that need more space wait for them too.

**Tests.** `operator/stalled-deletion-repeats-trash-purge` failed in 2 of 2 runs before the fix, and passed 3 of 3 with it.
