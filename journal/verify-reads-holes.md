# verify read every hole

**Found by.** The independent test of the file commands, the trash and quotas.

**Symptom.** It did not finish a sparse file of 1 TiB in 25 s.

**Cause.** It read each object from start to end.

**Fix.** After a chunk of zeros it asks each mirror for its next data, and continues at the lowest answer.

**Tests.** `TestVerifySkipsHoles` has a file of 32 TiB.

**Cost.** One more request to each mirror after a chunk of zeros.
