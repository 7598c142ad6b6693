# The search for a backchannel outlasted the grace period

- **Found by** the independent test of that search, which follows an MDS restart beside a data server that does not answer.
- **Symptom:** with `nconnect=16` and a grace period of 10 s, an idle Linux host lost its locks, and its writes gave `EIO`.
- **Cause:** the MDS answered `NFS4ERR_DELAY` for up to 15 s while the grace period ran. Linux doubles its backoff, so its reclaim started up to 27 s late.
- **Fix:** each such reply keeps the host in grace for one lease period, as a withheld reply does. The search lasts at most half of that period, so the last backoff ends within it.
- **Cost:** if the host dies in the search, its grace period can last until one lease period after that.
- **Elsewhere:** other delays on a lost session were not reviewed.
- **Test:** `linux/backchannel-search-outlasts-grace` failed its one run before, and passed 2 of 2 with the fix.
