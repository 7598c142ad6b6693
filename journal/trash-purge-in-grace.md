# A dead host delayed the purge of the trash

**Found by** the second independent test of the metadata server. A host without open files was down at an MDS restart. Writers that needed the trash's
space waited for its whole grace period: 300 MiB took 43 s.

**Cause.** Opens are not stored, so no older file is destroyed during grace, and the collector did not start before its end.

**Fix.** A file in the trash loses its orphan record at its last close, which proves that no client can reclaim it. The collector now starts once the
metadata is confirmed. During grace it purges only such files for space, and destroys them at once.

**Limit.** A file that is deleted during grace may be open on the dead host, so its space still returns only afterwards.

**Test.** `mds/dead-client-blocks-trash-purge` failed 1 of 1 runs at 573aadc. It passes 1 of 1, and the writes take 5 s.
