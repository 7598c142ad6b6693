# A listing or a close let a locked Linux append overwrite a record

- **Found by** an independent test of the Linux client: two hosts appended under a lock while they listed the directory, and lost 4 of 166 records.
  The search for the same mistake found that another user's `close` of the file does the same, in 9 of 30 logs on Linux 6.12 and 5 of 30 on 6.1.
- **Cause:** both replies had attributes of the file, but no size. Linux applied them, which raised the inode's `attr_gencount`.
  It then took the reply to the append's earlier GETATTR as outdated, and wrote at its cached size.
- **Fix:** the directory entry [has no filehandle](listing-keeps-old-size-on-linux.md), and the GETATTR before such a CLOSE returns no attribute. Linux ignores both.
- **Elsewhere:** the replies to LAYOUTCOMMIT, WRITE and SETXATTR can omit the size too. They follow the host's own change of the file. They are unchanged,
  and were not tested beside another thread's append.
- **Tests:** `linux/listing-lets-locked-append-overwrite` passed 4 of 4 runs with the fix, and `linux/close-lets-locked-append-overwrite` 3 of 3, each on both kernels.
  `TestLinuxCloseOmitsSizeAndChangeOnlyWithStaleLayout` now expects the empty result.
  The independent test found the CLOSE case too, as a regression: 9 of 2,146 records were lost, and 0 of 1,694 at 573aadc.
  With the fix, its script `linux/close-of-reader-lets-locked-append-overwrite` lost 0 of 927 in 3 runs.
- **Cost:** no CLOSE of a file with unfinished writes updates the host's cached times.
