# Snapshots prolonged the scrub

**Found by.** The independent test of the data path.

**Symptom.** With 24 snapshots of one file, a damaged block of another was not found in four scrub periods.

**Cause.** The pace assumes `LiveBytes`, but the scrub read and counted each version of a page in full.

**Fix.** The scrub visits page groups instead of objects, and reads each distinct block once. It searches for the members only when a block fails.
The scrub of a damaged segment and the device check had the same mistake: they scanned all objects for each page group or family.

**Cost.** None known. The table of verified pages, of up to 32 MiB, is gone.

**Tests.** `ds/snapshots-prolong-scrub` fails on 4edff959. `TestScrubReadsEachBlockOfChangedClonesOnce` requires that a pass reads exactly `LiveBytes`.
`TestScrubReadsASharedPageOnce` expected one more block, which the old scrub charged for a skipped page.
