# Two more sizes that cover holes (open)

**Found by** the independent attempt to break the [fix for followers](follower-of-large-copy-gets-zeros.md). Neither needs a fault. Both scripts are marked as intermittent failures.

| Script | Cause |
|---|---|
| `linux/reader-of-concurrent-appends-gets-zeros` | Traced. With `sync`, each thread flushes its own range, so a stable WRITE can precede an earlier append that is not queued yet. About 1% of reads had zeros. |
| `linux/follower-of-indirect-copy-gets-zeros` | Inferred. The MDS waits 2 s for a hole, and cannot see the WRITEs that are queued at the host or the data server. |

**A failed attempt** held the reply to such a stable WRITE for 1 s. The trace showed the earlier WRITE arriving only after that reply, and 4 of 5 runs still read zeros.

**A second attempt** worked, but time ran out before it was fully tested, so it is not in the code:

- QueryFlush and the MDS's `LimitSize` wait for up to 1 s while a new hole is unfilled.
- A data server waits for the queued WRITEs before it passes a COMMIT to the MDS, and states the length that the COMMIT covers.

Each script then passed 3 of 3 runs, and so did the appends under an indirect layout. The checker passed through mounts. `TestMountHasPOSIXSemantics` failed
1 of 5 runs on Linux 6.1 with NFS 4.2. That run's output was not kept, so the cause is unknown.
