# A removed file filled its quota during grace

**Found by.** The independent test of the file commands, the trash and quotas. That of the metadata server found it too.

**Symptom.** While one dead client was in grace, a job that replaced its output got `EDQUOT` in an empty directory.

**Cause.** Any older file might still be reclaimed, so it was kept and stayed charged.

**Fix.** A removed file without a known open leaves its quota at once, and is charged again at a reclaim. Delaying the writer
instead would let a dead client block an unrelated job for the whole grace period.

**A second restart.** The former quota was kept in memory, so a file that was reclaimed only after a second restart did not count until it was closed. It is now 8 more bytes
in the orphan's record, in the same commit. `access/second-restart-uncounts-removed-file` failed before.

**Tests.** Each of `access/removed-files-fill-quota-in-grace` and `mds/grace-keeps-removed-file-in-quota` failed in 1 of 1
runs before the fix, and passed 3 of 3 with it. `TestUnchargedOrphanCountsAgainAfterReclaim` covers the reclaim.
