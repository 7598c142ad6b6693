# An MDS restart failed indirect writes

- **Found by** the independent attempt to break [indirect layouts](linux-indirect-layouts.md). On Linux 6.1, an `O_DIRECT` write returned 0 although no data server had failed.
- **Cause:** a data server refused the call while the MDS was down, and the next term did not know the layout.
- **Fix:** the data server holds the call for up to 35 s, and then tells Linux to retry. The stored mark has the layout's epoch, and the next term serves it
  until that mark ends, unless the export rules have changed.
- **What remains:** by the source, the reclaim cancels a call that waits for its retry, so a longer outage can still [give 0 on 6.1](linux-kernel-limits.md).
- **Tests:** `TestRestartMarksFileWithIndirectLayout`, and `linux/direct-write-returns-zero-at-mds-restart`, which passed 4 of 4 runs.
- **Cost:** the call waits for the MDS instead of failing.
