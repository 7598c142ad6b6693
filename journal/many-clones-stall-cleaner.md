# The cleaning of many clones stopped their reads

**Found by.** The independent test of the data path.

**Symptom.** With 5,000 changed clones of one file, reads of that file stopped on both mirrors.

**Cause.** A move has one record for each version, and each record loaded all versions, under one hold of the family's lock.

**Fix.** The move loads the group once, and its records share it. A record says when no other version has its blocks, so neither it nor its replay searches.
The lock is released every 100 ms.

**Cost.** A record of a move uses its `link.span`, which was empty.

**Tests.** `ds/many-clones-stall-data-servers` fails on 4edff959.
