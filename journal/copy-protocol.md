# The copy protocol between data servers

## Problem

A repair must cost only the differing blocks, stop within a budget, resume under a new epoch, and leave
client latency alone. Figures are from `go test -bench . ./internal/ds` over loopback, on a 32-core machine
whose disk and cores were shared with other jobs (load average 7 to 13).

## Stateless comparison

The target sends its digests for up to 256 subranges, and the source answers with those that differ. At
1 MiB the answer carries the data. A file of up to 1 MiB costs three round trips and one sync: 2.4 to
2.9 ms for 2 KiB.

A stored progress cursor was rejected, because clients write between two attempts and invalidate it.
A repeated copy skips what matches instead. It ignores its budget until it has changed the target
once, which guarantees progress.

Digests alone do not work for the written ranges of a partial mirror:

- A range that covers part of a block never matches, because the target has other bytes around it. The
  target compares such bytes itself. Without this, a copy with no budget never finishes.
- Written zeros have the digest of a hole, but must extend the target. Subranges beyond the target's length
  count as different.

A repeated overlay therefore examines every chunk with such a range again. With very many scattered
ranges it exceeds its budget. This cost was not measured.

Deliberately removing either rule, or the final sync, makes a test fail. Removing the zero padding of the
source's last block made none fail: it matters only if the target's block is longer and damaged. That
case now has a test.

## Throughput

Copy of 256 MiB, in MB/s, alternating runs:

| Change | Before | After |
|---|---|---|
| Sync only at the end instead of every 8 MiB (not kept) | 698, 747, 757 | 658, 793, 668 |
| Four TLS connections for each source instead of one (kept) | 704, 571, 770 | 820, 759, 1010 |

The first guess, that the periodic sync limits the rate, was wrong. A profile showed that the goroutine
that encrypts and sends was busy for the whole copy. Stable 1 MiB client writes to one DS reached 826 to
1,407 MB/s in the same period.

## Throttle

Every 100 ms a DS compares its mean client latency with a baseline from windows without copies. Above 1.25
times the baseline it cuts the copy rate by 30%, and otherwise raises it by 10%. With no client I/O the rate
quadruples. It never falls below the configured minimum. The source and the target each apply their own
limit. The constants are tested against a queueing model only, not under a real rebuild.

The first version admitted every chunk once the deadline had passed without progress. A starved copy could
then fill its whole pipeline of eight chunks on each call, and many such copies would defeat the limit. It
now takes one chunk at a time after the deadline.
