# A follower read zeros near a quota

- **Found by** the independent test of the [quota reservations of Linux hosts](linux-writer-exceeds-quota.md), of which it was a regression. It read 83 MB of zeros, with `sync` and without a fault.
- **Cause:** when another writer needed reserved bytes, the MDS charged a flush in progress by raising the file's size, which revealed its temporary holes.
- **First fix:** only the synced length is charged, unless the flush's own request for a reservation has timed out. Two flushes that wait for each other's bytes must still end with an error.
- **Second fix:** after that timeout, and for a flush that exactly filled the quota, the holes could still be read. The size is now raised in neither case. A request that has timed out
  fails if it does not fit beside the bytes that the mirrors of other files have admitted, and otherwise goes on waiting.
- **A failed attempt:** never charging a flush that has a reservation failed `TestQuotaFailsLinuxWritesWithCountZero`. A flush beyond a limit that was set meanwhile is therefore still charged. Its further writes fail, so its holes stay.
- **Cost:** the error of two competing flushes takes 3 s longer.
- **Test:** `linux/follower-in-quota-gets-zeros`, with a fifth of the original sizes. It failed its one run before the fix, and passed 2 of 2 with it, one on 6.1. The original passed its one run.
  With the second fix it passed 4 of 4, one on 6.1. `TestFlushesThatCompeteForAQuotaRevealNoHoles` fails without that fix.
