# A follower read zeros during a Linux flush

- **Found by** the independent test of the Linux client. A FUSE reader got 1 to 8 MiB of zeros from a file to which Linux appended 4 MiB at a time.
- **Cause:** a GETATTR, and the quota check, published a mirror's length while concurrent WRITEs below it were still missing.
- **Fix:** a data server reports the length without its unstable writes, and other clients get the least such length of all mirrors. The writer
  still gets the full length, in its reply only: that reply can arrive after its COMMIT, and Linux would then accept a smaller size.
  The quota check publishes a flush in progress only once it reaches the limit. A data server that has not been upgraded reports no such length.
- **Limit:** two overlapping flushes of one file look like a sparse write. The size then covers the synced one, as Linux's own LAYOUTCOMMIT does.
- **Cost:** one more call to each mirror when a GETATTR finds growth, and one index lookup for each Linux WRITE. Neither was timed.
- **Tests:** `TestOnlyTheWriterSeesTheSizeOfAnUnfinishedLinuxFlush`, and the script `linux/reader-of-growing-file-gets-zeros`.
- **Left open:** the background write-back of a large copy without `sync` sends COMMITs while earlier WRITEs are still queued on the host. A follower read
  138 of 320 MiB as zeros in one run. `linux/follower-of-large-copy-gets-zeros` shows that, and has a [later fix](follower-of-large-copy-gets-zeros.md).
  In one of two runs with two guest CPUs, Linux 6.12 panicked on a corrupt slab list in its TCP send path. The cause is unknown. The script now uses one CPU, and four such runs had no panic.
- **Runs:** `linux/reader-of-growing-file-gets-zeros` passed 3 of 3, on 6.12 and 6.1.
