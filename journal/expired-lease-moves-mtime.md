# A write that is saved after a lease expiry gets the time of the save

**Found by** the second independent check of recorded requests.

**Cause.** The write is repeated under a new grant, and `ChooseModifyTime` takes a time before that grant for a wrong clock.

**Fix.** The commit of writes from before a lease expiry also carries the client's present time. If that lies between the grant and
the commit, the clock is right. An MDS of an earlier release refuses that commit, so clients must be upgraded last, as before.

**Rejected.** Keeping the bound of the revoked grant needs no new field, but fails once the file has left the MDS's memory.

**Test.** `history/expired-lease-moves-mtime` failed 2 runs of 2 before the fix, and passed 3 of 3 with it.
