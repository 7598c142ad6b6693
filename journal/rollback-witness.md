# Serving a restarted mirror alone

## Problem

After a power cut, every mirror of an open file has restarted, and a restart can hide an old disk. The repair waited for
all mirrors, so one absent data server blocked saved data for 10 minutes. Probes tell the MDS a store's sequence number
up to 200 ms late, so they cannot prove that a disk has the last saved write.

## Options

| Option | Result |
|---|---|
| A write count in the commit | Not exact: with writes in flight, an old disk can reach the count with other writes. |
| The MDS probes the mirrors at each commit | Adds a round trip to every save. Not built. |
| The DS delays its reply until the MDS has its sequence number | The only exact way for Linux, whose `fdatasync` sends the MDS nothing. It adds a round trip and an MDS sync to each flush, and an MDS outage would become DS errors. Not built. |
| **Receipts:** the stable WRITE returns the sequence number, and the commit carries it | Chosen. No extra message or sync. |

Without a message from the DS before its reply, a disk that lost its last acknowledged write cannot be told from one
that lost power just before that write. A file that Linux writes therefore needs two surviving mirrors, of which at most
one is old, or [sequence witnesses](sequence-witnesses.md). The number is signed, because a client could otherwise make every disk look old at its next start.

## Cost

`BenchmarkRecordReceipt`, 90 servers, on a busy machine; a commit has at most one receipt for each mirror.

| Storage | CPU for each receipt |
|---|---|
| The whole server record, in its own batch (71afe06) | 5.2 to 5.5 µs, 6 allocations |
| A counter, written once in each log entry | 2.5 to 2.7 µs, 1 allocation. That is the worst case: no two receipts of an entry share a server, and it includes one log sync for 90 receipts, where the first row has one for 1,000. |

## What the checks found

- `model/rollback_witness.pml` (248,876 states) needs three rules: recorded receipts, a mark for writers without
  receipts, and the refusal of a late commit whose writes the only source lacks.
- The model missed that a repair adopts its source's uncommitted writes, which no receipt covers. The simulation found
  that in 3 of 50,000 schedules (seeds 17813, 32850 and 38385 at the time), one with a lost saved write. The choice of a
  source now marks the restarted and the unfenced mirrors as unwitnessed.
- The checker (seeds 9115 and 9123) found that the refusal of a late commit reached a connected client as `EIO`. The client
  now repeats those writes, unless another client has changed the file since.

## A rollback before the first probe

Seed 5108776 of workload 3 lost saved data. A server restarted with sequence 28, and the MDS recorded that run. The server was then rolled back
to 25 before any probe. A commit with receipts of the run before passed against the boot sequence 28, but the recorded sequence was still
below 25, so the next admission saw no rollback. A new run's boot sequence now becomes the recorded sequence. Four million earlier schedules had missed it.
- The checker (seed 10350) found that those marks block a file when the servers lose power 200 ms apart: the MDS chooses
  the last one as the source, and that one stays down. The record now keeps the source's length and digest, and a fenced
  mirror with the same content loses its mark. Comparing the source with the last committed write would miss an
  uncommitted write that reached both. A mirror that lacks an adopted write, or that a later layout omitted, still waits.
