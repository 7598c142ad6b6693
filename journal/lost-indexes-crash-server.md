# A server with clones crashed after the loss of both indexes

**Found by.** The independent test of the data path.

**Symptom.** With a damaged index and backup, the data server panicked at every start.

**Cause.** The rebuild empties the members of a family. The tail of the log then links to, or moves, a version that does not exist.

**Fix.** A link to missing blocks marks them as damaged. A move applies only to blocks that have the checksums of its record. The store is an old disk in both cases, as before.

**Cost.** None.

**Tests.** `ds/lost-indexes-crash-server-with-clones` fails on 4edff959.
