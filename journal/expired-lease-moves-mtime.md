# A write that is saved after a lease expiry gets the time of the save (open)

**Found by** the second independent check of recorded requests.

**Cause.** The write is repeated under a new grant, and `ChooseModifyTime` takes a time before that grant for a wrong clock.

**No fix was tried.** The commit could carry the client's present time, with which the MDS could check the clock directly.

**Test.** `history/expired-lease-moves-mtime` is an expected failure. It failed 2 runs of 2.
