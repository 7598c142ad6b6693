# Pushing changes to the kernels of other mounts

**Problem.** `sendfile`, `splice`, `copy_file_range`, page faults and the offset of `RWF_APPEND` use the kernel's size without a request.
They missed another host's closed append for up to a minute, got zeros after its truncate, or overwrote its data.

## The protocol

| Option | Result |
|---|---|
| Reuse the invalidations, with kernel attribute timeouts (a prototype) | It fixed five rows. But every host with an open file renewed twice a second and answered each callback with a GETATTR. A restart stalled for 288 ms instead of 177, and a paused mount could answer from old attributes. At 300 ms of latency its push timed out. |
| A callback that carries the version, to the opens that ask for it (chosen) | No lease, renewal or further request, and nothing that a restart must wait for. Attribute timeouts stay 0, so a paused mount answers no `read` or `stat`. |
| No further push until a reader has used the last one | Not built. A transfer at the old size sends nothing, so it would still end early. |
| The writer waits for the pushes in a second request | Not built. It would keep the layout protocol independent of pushes, but needs a change in every client. |

**The deadlock.** Host A's commit waits for the push to B. That can need B's inode lock, whose holder waits for A's write grant. A step of a push
therefore continues in the background while a local change of the file is in the mount. A transfer that overlaps such a change can still miss the append.
That was not enough: a follower's READ or a `SEEK_END` can wait for unsaved writes too. Three hosts that shared a log had 30 stalls of 2 s in 15 s, and none once
unsaved writes counted as such a change. A fill that hung in an outage also delayed every file of its mount, so a stalled file is now awaited only once.

**A pushed truncate lost an `O_DIRECT` read into a mapping**, 11,628 of 16,384 pages, because a smaller size drops all pages. A file that may only be mapped now keeps its size until a call needs it.

**A push can overtake the reply to the receiver's own commit.** That reply then raised the size of a later truncate again
(`TestTruncateThatOvertakesCommitReplyKeepsItsSize`). A GETATTR could do the same before, but rarely.

## Lowering the size

The page with the new end is dropped before any reply that lowers the size. An [earlier attempt](sendfile-beside-read-writer-gives-zeros.md) lost stores,
because it ended that page's write-back at a cached size. It now ends at the size under the write grant.

`client/read-beside-truncate-gives-zeros` then had zeros in 1 of 675 rounds, as the prototype had. Two guesses were wrong: a preempted reader
(no zeros in 240,000 reads without a truncate), and the overtaken commit. A log of all fills showed the cause. Newer kernels drop a direct write's pages between its reply
and the raise of the size, and the mount took that sleeping thread for a finished one. The workload of `client/late-raise-exposes-short-fill`
had zeros in 7 of 10 runs of 60 s before the fix, and in 0 of 5 after. The previous release had none in 2 runs.

## Cost

Ranges of three alternating runs on tmpfs, at a load average of about 200 on 32 cores.

| Work, in µs | Before | After |
|---|---|---|
| A synced append, file open on one host | 1,479 to 1,666 | 1,077 to 1,600 |
| The same, with a reader on another host | 1,169 to 1,823 | 1,867 to 2,220 |
| Synced appends that alternate between two hosts | 3,657 to 4,737 | 4,361 to 6,209 |

`BenchmarkSyncBesideReaders`, on disk and with all clients in one process, took 3.9 to 5.8 ms without a reader, 5.3 to 6.6 ms with one, and 41 to 83 ms with 1,200.
Those got one callback each, and none had to fetch the version. The writer waits for them, which bounds the rate.

## What remains

A mount that is silent for 2 s, cut off or reconnecting gets the push later. Its transfers use the old size until then (`client/transfer-on-paused-mount-ends-early`).
A fix seems possible: when a lease of under 2 s ends, a second process drops the pages of every open file and raises its size, so that each transfer sends a READ.
That was not built. Every mount with an open file would renew each second, each longer MDS outage would empty the caches, and every size would have to be lowered again.
It [was built later](cache-guard.md).
