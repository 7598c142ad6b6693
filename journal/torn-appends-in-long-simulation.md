# Torn appends in 20 million simulated schedules

Four of the six failures had two causes. Both were in production rules; the oracle is unchanged.

## An interrupted copy of written ranges (seeds 21998712, 23171156, 23234324)

A partial mirror held an uncommitted append. `CopyWrittenRanges` copied part of it to a complete mirror and was
interrupted. The recovered size then trusted that mirror's length. `PendingAppend.MayBeCopied` guards only
`CopyDifferences`, because no range is pending before a source is chosen.

The repair now removes the uncommitted tail that such a copy would add, and records it in `RemovedTails`, so a live
writer repeats it. Keeping the tail pending instead would need `areCopiesWhole`, which compares whole objects and
cannot judge a partial mirror. A tail that a Linux writer may have saved is copied as before.

## A truncate that removes only a hole (seed 20579777)

A paused reader held size 4 of a file whose mirrors had length 0. A truncate to 2 sent no fence, since no mirror
changed, so `fencing.TruncateTable` did not refuse the old filehandle. The reader saw part of an uncommitted append.
Every truncate that lowers the size now fences. Its cost is that of any other shrinking truncate; an extension is unchanged.
