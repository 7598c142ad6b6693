# Evidence for the writes of Linux hosts

## Problem

[Receipts](rollback-witness.md) let one restarted mirror serve alone, but Linux sends none. After a power loss with one
absent data server, the files that Linux had open there waited for 10 minutes.

## Options

Exact evidence must be durable outside both mirrors before the DS replies, because `fdatasync` sends the MDS nothing.

| Option | Result |
|---|---|
| The MDS probes the mirrors at LAYOUTCOMMIT, CLOSE and LAYOUTRETURN | Misses `fdatasync` and `O_DSYNC`, so no open file is covered. |
| The DS records its sequence number on the MDS | The first choice, dropped on paper. Linux saves data during an MDS outage, and RFC 9737 and its tests depend on that. |
| The same, with a local mark on the DS during an outage | An old disk loses the mark together with the write. |
| **The DS records it on two of three other data servers** | Chosen. It needs no MDS, and both quorums tolerate one absent server. |
| Two witnesses in a cluster of three | Both would be required, so one paused server would stop every Linux writer during an MDS outage. Such clusters keep the comparison. |

The witnesses are asked after the admission, so they add nothing to a restart. A missing or negative answer only leaves
the earlier rule in force. A witness keeps one number for each store, without the run: a number that is too high can
only withhold a confirmation. The set is kept while a witness is down. Otherwise the MDS would clear it just as the same
power loss reached its owner.

## Checks

- `model/sequence_witness.pml` needs four rules: both quorums, an empty record during a change, and the sequence number
  in the reply to an assignment.
- The simulation confirms restarts late, and gives a quarter of all runs no witnesses. 100,000 random schedules and
  100,000 with revoked writers passed. Trusting an unconfirmed restart loses a saved byte within the default 4,000.
- Linux 6.1 and 6.12 continued 0.6 to 0.7 s after the start of the MDS and the only surviving mirror. Without the wait for
  the witnesses, the same test reads 4,096 of 8,192 saved bytes from an old disk.
- The size refresh asked any complete mirror, an old one too, and gave the committed size if none was up. A reader then
  waited for the data but stopped at that size. The attributes now wait as well.
- A dead host's file still waits for its grace period, 90 s, unless the host mounts again or is evicted. That is the
  [flush barrier](linux-close.md): a silent host may be alive, with a `close` that returned before its pages were saved.

## Cost

Alternating runs on a shared machine with a load average of 40 to 57, and one disk for all servers. They are comparisons only.

| Load | Without witnesses | With them |
|---|---|---|
| `BenchmarkLinuxStableWrite4KiB`, one write for each sync | 1.57, 1.38, 1.32 ms | 3.02, 3.29, 2.60 ms |
| Emulated Linux 6.12, each of 200 `O_DSYNC` writes of 4 KiB | 9.6, 8.1, 6.4, 5.9 ms | 9.7, 8.7, 8.6, 7.3 ms |
| The same guest, 32 MiB and one `fsync` | 3.5, 3.7, 3.3, 3.3 s | 3.6, 3.6, 3.3, 3.1 s |

The two syncs cannot overlap: a number that is recorded but not yet durable would make an intact disk look old. Writes of
the Go client never wait for a witness. While Linux hosts sync, they share each disk with up to three streams of small
syncs, which was not measured on a rotating disk. An idle cluster has two more control calls a second for each server.
