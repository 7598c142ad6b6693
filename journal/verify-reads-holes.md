# verify read every hole

**Found by.** The independent test of the file commands, the trash and quotas.

**Symptom.** It did not finish a sparse file of 1 TiB in 25 s.

**Cause.** It read each object from start to end.

**Fix.** After a chunk of zeros it asks each mirror for its next data, and continues at the lowest answer.

**Tests.** `TestVerifySkipsHoles` has a file of 32 TiB.

**Second fix.** The independent test of the core showed that a hole at the end of an object was still read. `verify` now finds that end by bisection.
`operator/verify-reads-trailing-hole` failed in 1 of 1 runs before, and passed 3 of 3.

**Cost.** One more request to each mirror after a chunk of zeros, and about 40 for such an end.
