# A reader of concurrent Linux appends got zeros

- **Found by** the independent attempt to break the [fix for followers](follower-of-large-copy-gets-zeros.md). Without a fault, about 1% of reads had zeros.
- **Cause:** with `sync`, each thread flushes its own range after it has released the inode's lock. A stable WRITE can so precede an earlier append that is not queued yet.
- **Fix:** a hole that an extending write leaves is *pending* until it is filled, or for 2 s after that write is synced. Every reply that gives another client a size waits
  until no hole below that size is pending. The mirrors track the holes of direct writes, and the MDS those of all others. Later writes cannot prolong a wait.
- **Cost:** other hosts' `stat`, `open` and listings wait for up to 2 s after a synced sparse extension. Each new size takes one more call to each mirror.
- **Tests:** `linux/reader-of-concurrent-appends-gets-zeros` and `TestSizeWaitsForTheHoleBelowASyncedLinuxWrite`. The script is intermittent: it passed the one run made just before the fix, and 4 of 4 with it, one of them on 6.1.

## Why there is a timeout

Until the earlier thread runs, the servers get exactly the requests of a program that syncs a sparse write and keeps the file open. Its reader must get the size at some point.
A host that stops for over 2 s between the two WRITEs therefore still shows the hole, as a [partial write-back](follower-of-large-copy-gets-zeros.md#what-has-no-fix) does.

## Failed attempts

- Holding the reply to the later WRITE for 1 s. The earlier WRITE arrived only after that reply, and 4 of 5 runs still read zeros.
- Waiting inside the data server's answer to every flush query. That also delayed the writer's own requests, and exceeded the 250 ms for which a LAYOUTCOMMIT waits for the answer.
  `TestMountHasPOSIXSemantics` failed 1 of 5 runs on 6.1 with it, and the output was not kept. 18 further runs passed, so the cause of that failure is unknown.
