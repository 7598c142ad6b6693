# After a touch, a Linux host's close moved the mtime

- **Found by** an independent test of the Linux client. A host wrote a file, touched it, and closed it 3 s later. The mtime became the time of the close.
- **Cause:** the LAYOUTCOMMIT comes at the close, and the MDS takes the time of the last write from the mirrors. That time preceded the mtime,
  which `ChooseModifyTime` takes for a client's wrong clock.
- **Fix:** for a Linux writer that time is by the MDS's own clock, so a later mtime stays, unless it is in the future.
- **Elsewhere:** `recordUncommittedWrites` already had this rule. Its estimate of the write's time is a lower bound, so without a touch
  the close still moves the mtime, by 3 to 11 ms in that test.
- **Test:** `linux/touch-makes-linux-close-move-mtime`. It failed its one run before the fix, and passed on 6.1 and 6.12 with it.
- **Cost:** none.
