# A quota's usage wraps at 16 EiB

**Found by.** The independent test of the file commands, the trash and quotas.

**Symptom.** 16,384 sparse files of 1 PiB in a quota without a byte limit are reported as 0 bytes. A limit that is set later
applies to the wrapped sum.

**Cause.** The usage has 64 bits. It is exact again once the files are removed.

**Fix.** The sum has 128 bits, in memory and in the quota's record (namespace format 6). Reports and checks saturate at 16 EiB.
Refusing truncates beyond 8 EiB would not have covered writes at large offsets, or a tree that gets its quota later.

**Cost.** A mutex in place of an atomic addition for each growth of a file in a quota.

**Tests.** `access/quota-usage-wraps` failed in 1 of 1 runs before the fix, and passed 1 of 1 with it.
`TestQuotaUsageBeyond64BitsDoesNotWrap` adds a restart.
