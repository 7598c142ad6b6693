# A link replaced the page list of a segment

**Found by.** The independent test of the data path.

**Symptom.** After the repair of a clone, a hybrid store no longer destaged or cleaned the blocks of unrelated files, and overlooked their loss with either device.
The cluster was Healthy with one copy.

**Cause.** `addSegmentPage` extended only the list in memory. A deduplicating link names an old segment, whose list a checkpoint has closed, so one entry replaced the stored list.
The lists were designed as a hint, but an extent segment has no headers to fall back on.

**Fix.** `addSegmentPage` reads a closed list itself, so no caller can forget that. A hybrid store without an `auditedHead` completes its lists from the index at its start, and then
reads the last data block of each segment, which finds the losses that an earlier device check has overlooked.

**Rejected.** Reading all unlisted blocks at the start: after a rebuild beside snapshots that is the whole disk.

**Cost.** DS store format 6. One scan of the page table at the first start, and one read of up to 1 MiB for each segment in the background. Not measured on a large store.

**Tests.** `ds/repaired-clone-hides-lost-ssd`, `ds/repaired-clone-hides-old-hard-disk` and `ds/rebuilt-hybrid-store-never-frees-space` fail on 4edff959.
`TestOpenCompletesPageLists` and `TestAuditReportsBlocksThatWereLostEarlier` cover damaged stores.
