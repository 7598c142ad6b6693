# A mark ended before the write-back

- **Found by** a review of the marks' timer. With the periodic write-back disabled, a `close` that a paused data server had interrupted undid
  a write that another host saved 80 s later.
- **Cause:** the timer assumes the default `vm.dirty_*` settings, and a write-back thread that nothing else delays.

## Fix

A mark now records that its host is known to have dirty pages. Its timer cannot end it until that host has written again. The evidence is one of:

- The LAYOUTRETURN shows bytes that only some mirrors have saved.
- A mirror has refused a request, or has an uncommitted write while another one is unreachable.
- The LAYOUTGET of a flush was told to retry.

Requested bytes that were never completed are not enough. A page that is written again before its COMMIT gives the same statistics,
and such a mark would never end. If the first write is overdue, the mark lasts as long again, because a pass on 6.1 can omit pages.

The record of a mark has new fields. Older records load without them.

**Cost:** other hosts wait for as long as the Linux host postpones its write-back. `sync` on that host, or its eviction, ends the wait.

## A write to other pages

Any write used to count as the write-back, also one with `O_DSYNC` to another page. Each data server now reports the range that spans the WRITEs of a grant.
A dirty page lies in the range of the mirror that gave the evidence, so the timer cannot end the mark while every later write is known to lie outside it.
If a range is unknown, as after a restart of the MDS or of that mirror, the timer decides as before.

Wrong evidence would block an appender's file until its close, so this wait has the 10-minute limit of a blocked write-back, and reports a lost flush then.

**Cost:** 16 bytes in the reply to a flush query, and one more update of the flush table for each WRITE of Linux.

## What remains

The MDS sees that the host writes, but not that it has no dirty page left. The timer still decides after a write within that range,
and for a mark without such evidence.

## Failed attempt: a write delegation

CB_GETATTR reports a higher change attribute while a host has unsaved pages, but only under a write delegation. A prototype answered the truncate of a marked
host with `NFS4ERR_BAD_STATEID`, granted the delegation in the OPEN of that recovery, sent CB_GETATTR, and recalled the delegation at once.
`linux/truncate-waits-after-data-server-pause` then passed, with a truncate of 0.1 s.

It caused worse bugs. On 6.12, in one run each, a program truncated one file and polled for its lock, which another host held, while 400 jobs wrote other files and exited:

| Server | Truncates | Locks granted against the other host's | Files that were empty after their job's exit, without a mark |
|---|---|---|---|
| A probe at each truncate | 159 | 91 | 37 |
| No probe | 196 | 0 | 0 |

Linux takes locks locally under a delegation, which the MDS could allow for. The empty files have no remedy. Both the OPEN and the recall run the host's state manager,
during which every exiting process skips its flush. So each probe of one file can leave dirty pages in all others, and probing those does so again.

## The grace of a dead host

Each MDS restart gives a host that has not reclaimed a new grace period, which prolongs its marks. A dead host and one whose reconnects have missed
the short runs of the MDS look the same, and the second would lose its unsaved pages. The wait therefore stays. It ends after one full grace period, or an eviction.

## Tests

`TestMarkWithDirtyPagesLastsUntilTheHostWrites`, and `linux/late-write-back-outlasts-mark`. That script called `sync` on the Linux host only after the other
host's write had returned, which a correct server never allows. It now calls it after that write or after 100 s.
The first script failed in its only run before the fix, and passed 4 of 4 with it, one of them on 6.1.
`linux/late-write-back-follows-later-write` was an expected failure, and passed 3 of 3 runs with the range check, one of them on 6.1.
That single range was later [replaced by exact ones](partial-write-back-ends-mark.md).
