# cp kept only aligned holes

**Found by.** The independent test of the file commands, the trash and quotas.

**Symptom.** The local copy of 20 bytes that were 1.5 MiB apart took 19.5 MiB.

**Cause.** Only a whole chunk of 1 MiB of zeros became a hole.

**Fix.** The blocks of zeros at both ends of each chunk are skipped. Every hole of 1 MiB reaches such an end.

**Tests.** `TestUnalignedHolesAreKept`.

**Cost.** Each chunk is scanned for zeros at its ends.
