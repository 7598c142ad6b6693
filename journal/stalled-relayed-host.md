# A follower read zeros while a relayed host was stalled

- **Found by** CI on a loaded machine: `linux/follower-of-large-copy-gets-zeros` read 53 MiB of zeros, and `linux/header-write-reveals-hidden-tail` 2 MiB. Neither run was traced.
  With the guest stopped for 4.5 s after each second, each script failed in 2 of 2 runs. With the fix, the second passed both, and the first was ended after 500 s.
  With a stop after every 3 to 6 s, the first failed its one run before, and passed 2 of 2.
- **Cause:** a COMMIT, a grant and a reader each took a hole for part of a sparse file after 2 s [without a WRITE for it](overtaken-relayed-write.md). That is the wall clock,
  so a pause of the host, of its link or of the MDS gave the same result.

## Fix

Those timeouts count only the time in which the host shows that it runs. While one is running, the MDS sends a silent host a CB_SEQUENCE every 100 ms. Any silence over 250 ms is a *stall*, and
so is the time in which Linux refuses the callback, because it then drains its session and sends no WRITE.

| Request beside a stall of 2 s | Answer |
|---|---|
| COMMIT, or a stable WRITE beyond a hole | `NFS4ERR_DELAY`. A held request would keep the host's lease alive, and a drain would wait for its slot. |
| Another client's grant, change of the mtime, or Linux open for writing | It is told to retry. |
| A truncate that removes the holes | It proceeds. |
| GETATTR, if a write beyond the hole is synced | `NFS4ERR_DELAY` |
| A listing or a push | Its size ends at the hole, because it concerns other files too. |

| Rejected without being built | Reason |
|---|---|
| Restart the timeout after each stall | A sparse flush of a slow host might never end. |
| Restart a reader's timeout with each WRITE for the hole | A program that fills a sparse file would block every `stat` until it ends. |
| Gaps in the XIDs, or `sa_highest_slotid` | A call that waits for a slot has no XID, and the slots in use below the highest are unknown. |

**Cost:** a host that dies beside such a hole delays those requests until its lease ends, or the hidden tail expires after 80 s. They waited for 2 s before. Each sparse flush causes about 40 callbacks. Speed was not measured.

**A pause of the MDS** counted as running time if a message was read before the next sample. It is now a stall (`TestPauseOfTheServerCountsAlthoughAMessagePrecedesTheNextSample`). That was found by reading, after
`linux/header-write-reveals-hidden-tail` had read zeros once more on an overloaded machine. Three runs with such pauses passed without the fix, so that cause is not established.

**What remains:**

- After 80 s of silence or the end of its lease, a host counts as lost, and its holes show. If it returns, it fills them.
- A running host can keep one thread from its WRITE for over 2 s. Its requests then [equal those of a sparse write](linux-concurrent-append-holes.md#why-there-is-a-timeout).
- A data server can send no callback, so the holes of a direct host still have the wall clock: 2 s for concurrent appenders, and 8 s for a call with a missing XID.

**Tests:** `TestGrantRevealsNoHoleOfAStalledRelayedHost`, `TestSizeCoversNoPendingHoleOfAStalledRelayedHost`, `TestHoleOfARelayedHostBlocksNoGrantAfterItsLease` and `TestMeterCountsOnlyTimeInWhichHostCannotWrite`.
