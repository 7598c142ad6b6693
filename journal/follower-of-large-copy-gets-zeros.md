# A follower of a large Linux copy read zeros

- **Found by** the independent attempt to break the [fix for sizes in mid-flush](linux-size-in-mid-flush.md). A follower read 98 of 320 MiB as zeros.
- **Cause:** a trace of one data server showed up to five interleaved streams, such as the MiB 70, 101, 121, 137, 71, 102. Linux sends the queued calls of its
  write-back threads in round-robin order, and each thread's COMMIT made the size cover all writes so far. Holes lasted up to 9 s.

## Fix

The earlier verdict was that no server can tell this from a synced sparse write. That was wrong. Linux takes a call's XID from a counter
when it queues the call, and in that order all 325 WRITEs on each mirror were sequential. A missing number thus means a queued call.

- A COMMIT or a stable WRITE beyond a hole gets its reply once the hole is filled, or no earlier call of the connection is missing. A sparse write does not wait.
- Linux sends a LAYOUTCOMMIT once one mirror has answered. The MDS now limits its size to what every mirror has synced.

| Rejected without being built | Reason |
|---|---|
| Hide everything beyond a hole | The size would omit a sparse write after `fdatasync`. |
| Make the reader wait for the holes | The trace has hardly a moment without one, so `stat` could wait for the whole copy. |
| Delay each such COMMIT by a fixed time | Every `close` of a sparse file would take seconds. |

**Cost:** a sparse flush waits for 5 s once after Linux has canceled a call. It waits for 1 s if its WRITEs came on several connections, as with `nconnect`.

**A failed attempt:** the first version limited the LAYOUTCOMMIT only by mirrors in mid-flush. The script passed twice on 6.12, but read 3 MiB of zeros on 6.1.
We infer that one mirror was idle and had received nothing of that range, which `TestLinuxLayoutCommitOmitsWhatOneMirrorHasNotReceived` reproduces.
With that fixed, the script passed 4 of 4 runs on 6.1, and 2 of 2 on 6.12.

**Tests:** `linux/follower-of-large-copy-gets-zeros`, `TestCommitWaitsOnlyForQueuedWrites` and `TestLinuxLayoutCommitOmitsWhatOneMirrorHasNotSynced`.

## What has no fix

Without `sync`, Linux can write back a later range while an earlier one is dirty and not queued: for `msync` or `RWF_DSYNC`, or if its
periodic write-back resumes in the middle of a file. Take two programs on a new file:

1. One writes 64 KiB, and then the next 64 KiB with `RWF_DSYNC`.
2. The other makes only the second write.

Every server receives the same requests until the next write-back. A reader must get 128 KiB in the second case, so it gets zeros in the first,
unless each sparse write blocks all readers for the write-back's 80 s. Those bytes are not saved yet, and `sync` avoids the case.
`linux/partial-write-back-shows-zeros` is an expected failure.

**A failed attempt** built that wait, by keeping a [pending hole](linux-concurrent-append-holes.md) for 80 s. The script passed, and so did one run of the checker through mounts.
But after one sparse write on a mount with `sync`, another host's `ls -l` of the directory took 80 s, and each further hole would start such a wait. That stall needs no fault and
affects the documented options, while the zeros replace only unsaved bytes of a mount without `sync`. It was therefore undone.
