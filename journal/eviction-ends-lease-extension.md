# An eviction ended the extension of a push lease

**Found by** the review of [that extension](guard-needs-more-time.md). A save returned 5 s after the last renewal of an evicted mount, whatever time its guard needed.

**Cause.** The extension was a field of the client, which the eviction removed first. The time of the last renewal was freed after about 5 s too.

**Fix.** The MDS keeps both until the extended lease has ended. The record for the next leader then covers it too.

**Test.** `TestSaveWaitsForExtendedPushLease`, whose two cases with an eviction returned after 5.0 and 5.1 s instead of 9 s.

**Cost.** After the eviction of a mount with a large cache, saves to its open files wait for up to 69 s. So do all saves, if the MDS restarts within that time.
