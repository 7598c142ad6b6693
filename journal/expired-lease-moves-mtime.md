# A write that is saved after a lease expiry gets the time of the save

**Found by** the second independent check of recorded requests.

**Cause.** The write is repeated under a new grant, and `ChooseModifyTime` takes a time before that grant for a wrong clock.

**Fix.** The commit of writes from before its grant also carries the client's present time. If that lies between the grant and
the commit, the clock is right. The first version did so only after a lease expiry. The third independent check of recorded requests showed the
same symptom after an outage of the MDS and a mirror: `history/repair-in-restart-moves-mtime` failed 1 run of 1, and passes 3 of 3. That also
needed the commit to replace the mtime that the repair had taken from a mirror, which was 1 s late.

**Rejected.** Keeping the bound of the revoked grant needs no new field, but fails once the file has left the MDS's memory.

**Test.** `history/expired-lease-moves-mtime` failed 2 runs of 2 before the fix, and passed 3 of 3 with it.

The independent test of this fix showed that the ctime was then as old as the outage, so an incremental backup missed the write. A save that
is over 50 s late now sets the ctime: `history/expired-lease-hides-write-from-incremental-backup`.
