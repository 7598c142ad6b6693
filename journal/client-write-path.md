# The Go client's write path

All figures are from one 32-core machine with one disk, shared with other test runs (load average
16 to 18), so differences under about 15% are noise.

## Problem

The client must keep every write until it is saved, write it again after any failure, never have
two overlapping writes in flight (the mirrors could apply them in different orders), show unsaved
data to its own reads, and give up a layout within about 100 ms of a recall. A small synchronous
append must cost one WRITE for each mirror and one LAYOUTCOMMIT.

## An ordered log, not a page cache

A page cache needs read-modify-write, or per-page dirty ranges. An interval map must split extents
that are in flight. Neither was built. `internal/clientcore/writelog` is a FIFO of writes that merges only into
its newest, unsent record. Saved data is always a prefix, a rewrite is a rewind, and a read overlays
the records in order. The costs: a range that is overwritten out of order is sent each time, and a
read scans up to 1,024 records.

## FILE_SYNC for every write

The usual NFS client streams with UNSTABLE writes and COMMIT. That adds a fourth record state and
verifier tracking. Data servers group-commit, so a deep pipeline of FILE_SYNC writes should do as
well. 256 MiB in 1 MiB writes to two mirrors through `mirrorio`, alternating, in MiB/s:

| Design | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| FILE_SYNC, 1 in flight | 408 | 390 | 268 |
| FILE_SYNC, 16 in flight | 688 | 820 | 710 |
| FILE_SYNC, 48 in flight | 777 | 708 | 708 |
| UNSTABLE, 16 in flight, background COMMIT every 16 MiB | 831 | 703 | 822 |

The medians favor UNSTABLE by 16%, but the ranges overlap. We chose FILE_SYNC with 16 in flight,
because it is simpler and a recall finds everything acknowledged already durable. A disk with a much
longer sync time was not measured. Commit 0db6dd5 has `mirrorio.WriteUnstable` and `Commit`, which
implement the other design.

## One update in flight for each file, built when it is sent

Error report, LAYOUTCOMMIT, LAYOUTRETURN and CLOSE are one task that reads the file's state at the
moment of sending. After a restart the same task is simply built again, and the commit merges into
the close with no special case. Up to four compounds are in flight; further tasks share the next one.

Each commit carries a GETATTR, so that the client knows the file's version if its lease expires.
Its cost at the metadata server was not measured separately.

## Wrong guesses

- **The change attribute shows whether another client wrote during a lease expiry.** It does not:
  the server increases it when it fences the expired writer, so every retained write was discarded.
  A test with a real expiry found this. The client compares ctime, which only clients' changes alter.
- **Contending writers need WRITE through the metadata server.** That path was written (commit
  db7af00) and removed, because the server passes the layout around instead. A recall now waits up
  to 50 ms for a layout in transit to be used, so each turn makes progress.
- **Taking the size under the read-write layout makes O_APPEND safe.** An append that is still
  unsaved when the layout passes on would be rewritten over the next writer's saved append. Such
  appends now move to the new end of the file. With about four restarts a second for 5 s:

  | Appenders | Restarted | Lines | Missing | Duplicated |
  |---|---|---|---|---|
  | 1 | metadata server | 12,882 | 0 | 0 |
  | 1 | data servers | 14,433 | 0 | 0 |
  | 4 | metadata server | 12,209 | 0 | 0 |
  | 4 | data servers | 6,632 | 0 | 16 |

  The likely cause of the duplicates: a failed write reaches one mirror, the server recovers the
  size from it, and another client appends before the rewrite. Two fixes were considered and not
  built. Reading the range back loses a line when two clients append equal bytes. Committing the
  size of unwritten data shows zeros to readers. A third one was built: the server gives the next
  turn to a writer that reports an error (`recovery/turn.go`), so the rewrite lands in place. A
  client that misses that turn gets an error instead of a duplicate. The checker then found an MDS
  restart between that grant and the rewrite, so a reclaimed intent that is revoked reserves the next
  turn too. If its holder has nothing to write, the next writer waits 3 s, once.

## Measurements

Longest wait of one client that appends 4 KiB and syncs in a loop, on an otherwise idle cluster:

| Fault | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Single metadata server killed and restarted | 121 ms | 52 ms | 48 ms |
| Leader of three killed | 68 ms | 62 ms | 66 ms |
| Leader of three paused | 1,103 ms | 698 ms | 855 ms |
| A mirror's data server killed | 20 ms | 19 ms | 20 ms |
| A mirror's data server paused | 1,397 ms | 1,393 ms | 1,397 ms |

`go test ./client -run '^$' -bench . -cpu 16`, one run: a 4 KiB append with its own commit makes
24 allocations, and a 16 KiB file 71. One stream in 128 KiB calls writes 766 MB/s, and reads
2,306 MB/s with the data servers' caches as the write left them. An idle client takes 17 KB and
three goroutines, and each data server connection one more goroutine. An open file takes no
goroutine, and 4.5 KB including its share of three connections for every 20 files.
