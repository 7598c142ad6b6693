# A quota's usage wraps at 16 EiB

**Found by.** The independent test of the file commands, the trash and quotas.

**Symptom.** 16,384 sparse files of 1 PiB in a quota without a byte limit are reported as 0 bytes. A limit that is set later
applies to the wrapped sum.

**Cause.** The usage has 64 bits. It is exact again once the files are removed.

**Open.** Refusing truncates beyond 8 EiB would pass the script, but not cover writes at large offsets or a tree that gets
its quota later. An exact fix needs a wider stored counter, and was not attempted.

**Tests.** `access/quota-usage-wraps` is an expected failure. It failed in 1 of 1 runs, and its control passed.
