# The mtime was the time of the Linux close

- **Found by** the independent test of the Linux client. A file that was synced 2 s before another one had an mtime 10 s later.
- **Cause:** the LAYOUTCOMMIT of Linux states no time, and after `fdatasync` it comes only at the close.
- **Fix:** the MDS asks the mirrors how long ago they answered the last flush. Without an answer from all of them in 250 ms, it takes the present.
- **Cost:** one call to each mirror for each Linux commit, without disk I/O. It was not timed.
- **Test:** the script `linux/mtime-is-time-of-linux-close`.
