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

The record of a mark has one more field. Older records load without it.

**Cost:** other hosts wait for as long as the Linux host postpones its write-back. `sync` on that host, or its eviction, ends the wait.

## What remains

The MDS sees that the host writes, but not that it has no dirty page left. The timer still decides after a write to another page,
and for a mark without such evidence.

## Tests

`TestMarkWithDirtyPagesLastsUntilTheHostWrites`, and `linux/late-write-back-outlasts-mark`. That script called `sync` on the Linux host only after the other
host's write had returned, which a correct server never allows. It now calls it after that write or after 100 s.
`linux/late-write-back-follows-later-write` shows what remains.
