# Wait cycles of pushes and truncates

**Problem.** `client/concurrent-calls-on-linux-6-1` exceeded its 600 s in CI, and its mounts logged 18 timed-out pushes.

## That script had no deadlock

The first guess was the loan of the inode's lock that a push takes before Linux 6.18. But half of the timeouts belonged to the shared log, which has no cached writer and takes no loan.
With a share of the processors, the guest had none, and no push took over 1.2 s. CI had [starved its guests](script-scheduling.md).

The script did take 170 s instead of the previous release's 117 s. Each mount made about 530 calls of a child, with six requests each, and an emulated request is slow.

| Change | Effect |
|---|---|
| The private directory has a timeout | Four requests for each call instead of six |
| A push borrows the lock once, and for a drop only if that can reach the last page | One call less for most pushes before 6.18 |
| A waiting push sleeps until the lock's holder changes, not for 1 ms | Fewer wake-ups |
| No confirmation of the append offset for traced appenders | Not built. It would save a quarter of the calls, but misplace an untraced `RWF_NOAPPEND` through an inherited descriptor. |
| No loan before a read beside another host's `O_RDWR` | Not built. A second drop would take a padded page away from the store that corrects it. |

Concurrent runs then took 155 and 211 s on 6.12 and 6.1, against 131 and 162 s for the previous release, at a load average of about 200 and without a timed-out push.
At 400, the guests took 378 and 418 s against 378 s on 6.1, and pushes did time out, because the start of a child took up to 18 s.

A later timeout, at a load average of up to 650, left no log. The script needs 425 CPU seconds, and passed in 267 s at about 200, so it reaches its 600 s once its guest gets under 0.7 cores. That is an inference.

## Four real cycles

That script changes each file under a lock. Without one, six processes on three mounts wrote, synced, truncated and allocated one file through `O_RDWR`.
In 20 s each made 570 to 730 calls on the previous release, and 22 to 56 here, on every kernel. Stack dumps of all mounts at the same instant showed why.

| Cycle | Ended by | Fix |
|---|---|---|
| A truncate waits for A's lock, whose `fsync` waits for B's push, which needs the lock that B holds for that truncate | The announcement's 2 s | The gate's holder lends the lock to raises. A truncate cannot, because it blocks the write-backs, so its host confirms at once. |
| A push waits for the gate, whose end needs the mount's next callback | The callback's 1 s | It is answered as pending. |
| `fallocate` on two hosts: each saves its writes, and waits for their push under the lock that the other's push needs | The push's 5 s | Only calls that promise a save wait for pushes. `SEEK_HOLE` and clones no longer do. |
| `O_TRUNC` on two hosts: each waits for the other's lock, whose direct write waits for the open on its own host | Nothing. Each repetition also left a child behind. | A host with such an open answers an announcement at once, and the repetitions share a child. |

The first fix alone gave 56 to 88 calls, and the first three 430 to 570 on tmpfs, none over 0.4 s. The last cycle appeared only when `O_TRUNC` joined the mix.
With 15 kinds of calls, each process then made 590 to 715, and no push timed out. A `SEEK_END` still waited for 2 s once in some runs, when the size changed after the mount had chosen not to trace its caller.

## A host missed its own append

A cached `RWF_APPEND` that another host has overtaken raises the kernel's size by its length only. The push of the other append counted that as its raise, and no push tells a host of its own change.
`sendfile` had 10 false ends of file in 555 appends, and has none in 546 now that `fsync` and `close` raise the size. A raise before the WRITE's reply would expose
the next part of a split append, and wait for its locked page. So it starts in the background after that reply.

## The first write after a truncate

A file that may only be mapped has no gate, and keeps its size, because a smaller one drops the pages that a direct read has pinned. Its first write could then wait for a short fill.
With one write for each open beside constant truncates, readers got SIGBUS, short counts or zeros in 5 of 7 runs of 12 s. The previous release failed 3 of 3 runs of 20 s.

That looked like a limit of the kernel, because a cached write takes its pages before its request. But `fuse_change_attributes_common` clears `S_NOSEC`, so
the next write asks for `security.capability`, under the inode's lock and before `FUSE_I_SIZE_UNSTABLE`.

| Option | Result |
|---|---|
| A gate for every `O_RDWR` open | Not built. It loses direct reads into mappings. |
| Claim a capability, so that the kernel sends a SETATTR itself | Not built. An append has chosen its offset by then, and that reply resets the bounds that identify it. |
| Lend the lock to the gate during that GETXATTR, and then lower the size by a child's `stat` (chosen) | No failure in 8 runs of 12 s, nor in two of about 2,200 rounds |

**What remains.**

- `getxattr` sends the same request without the lock. So only a traced `write` or one of its variants counts, and `client/untraced-first-write-fails-readers` still fails.
  In about 15,000 of its rounds, a read on the truncating host once had only zeros after the header. The cause is unknown.
- `S_NOSEC` can be left from the write of a closed descriptor, if the mount has voided every reply since.
- A silent mount's write can already wait for a page. `fuse_perform_write` has then set `FUSE_I_SIZE_UNSTABLE`, so `fuse_read_update_size` ignores a short READ, and only an error unlocks that page.
- A host whose first open races with the truncate gets no announcement. The MDS could delay that OPEN, which was not built.

## Three hosts

With stopped children to order the calls, a truncate, a first write and an append with `O_SYNC` on three hosts took 2.0 to 2.1 s in 4 of 4 rounds (`client/three-hosts-wait-for-truncate`, an expected failure).
With `fsync` in place of `O_SYNC` they ended when the children resumed, because an FSYNC lends its lock to the gate. The first write cannot lend its lock to the raise, since an append has chosen its offset by then.
The MDS could end the truncate's attempt at once, but a series of such appends would then starve it. That was not built.

## The reset after a truncating open

The kernel sets its size to 0 after the reply to an open with `O_TRUNC`, and sends no request for that. The reset can follow a later write, and then undercuts the mount's lower bounds.
The next `RWF_APPEND` had the offset 0, and was taken for an overwrite in 20 of 215 rounds, as in the previous release. Beside another descriptor's `O_TRUNC`, every write is now traced,
and 0 of 235 rounds lost data (`client/append-beside-truncating-open-overwrites`).

An untraced caller still overwrites, because refusing each ambiguous write would refuse all overwrites through that descriptor. Transfers still ended at 0 in 31 of those rounds.
Both need the bounds to be reset and raised again once the open has returned, which the first request through its descriptor would show. That was not built.
[A later change](truncating-open.md) removed the reset itself.
