# Deletions on an offline server did not prevent ENOSPC

- **Found by** the independent test of the operator's tools.
- **Symptom:** a server of a full cluster was rebooted, and half of its files were removed meanwhile. A write got `ENOSPC` at once, and succeeded after the outage.
- **Cause:** an offline server was judged by its last report alone, so its queued deletions [did not count](early-enospc-after-deletion.md).
- **Fix:** the MDS sums the bytes of a full server's deletions until its queue is empty. A writer waits while they cover the deficit of an offline server.
- **Rejected:** waiting for any queued deletion. One small file would turn a true `ENOSPC` into a wait for the whole outage.
- **Cost:** that writer waits until the server returns or is dead. The sum is too high if the queue was never empty before the outage, which can delay a true `ENOSPC` by as much.
- **Limit:** trash on an offline server still does not count.
- **Test:** `mds/stalled-deletion-gives-enospc` failed 2 of 2 runs before, and passed 3 of 3, as did a variant that restarts the MDS after the removal.
