# A follower read zeros near a quota

- **Found by** the independent test of the [quota reservations of Linux hosts](linux-writer-exceeds-quota.md), of which it was a regression. It read 83 MB of zeros, with `sync` and without a fault.
- **Cause:** when another writer needed reserved bytes, the MDS charged a flush in progress by raising the file's size, which revealed its temporary holes.
- **Fix:** only the synced length is charged, unless the flush's own request for a reservation has timed out. Two flushes that wait for each other's bytes must still end with an error.
- **Cost:** that error takes 3 s longer. In that case, and for a flush that reaches the limit, the holes can still be read.
- **Test:** `linux/follower-in-quota-gets-zeros`, with a fifth of the original sizes. It failed its one run before the fix, and passed 2 of 2 with it, one on 6.1. The original passed its one run.
- **A second fix** was built. It never raises the size for a stalled request, which fails if it does not fit beside the bytes that other files' mirrors have admitted.
  It passed the script in 4 of 4 runs, and a test of two competing flushes that fails without it. Time ran out before it was merged.
