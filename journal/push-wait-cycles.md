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
