# `O_TRUNC` as an ordinary truncate, and missed pushes

**Problem.** With `ATOMIC_O_TRUNC`, the kernel [resets its size](push-wait-cycles.md#the-reset-after-a-truncating-open) after the reply to an OPEN: in `fuse_open`, and
again in `fuse_do_setattr` under the inode's lock. Neither sends a request. An append that holds that lock and waits for the open therefore always precedes the second reset.
`TestAppendBehindTruncatingOpenKeepsTheKernelSize` holds the truncate at its announcement, and got an empty transfer and, untraced, an overwritten record in 3 of 3 runs.

| Option | Result |
|---|---|
| Reset the bounds, and raise the size at the first request through the new descriptor | Not built. That request may never come. |
| Refuse each untraced write at offset 0 beside such an open | Not built. It refuses overwrites, and leaves the empty transfers. |
| Disable `ATOMIC_O_TRUNC` (chosen) | The kernel sends a SETATTR under the lock, as for `ftruncate`. That removes the count of resets, the local gate and the special answers to announcements. |

The client already sent an OPEN and then a SETATTR, so the MDS gets no further request. An `O_WRONLY` open now also asks for a layout, which the SETATTR's compound returns.
A CREATE still has `O_TRUNC`, and no SETATTR follows it.

The wait of such an open for other hosts is now that of any truncate, with [its limit](../docs/known-issues.md#fuse): the host confirms pushes that it applies only afterwards.

## A truncate that an extension overtakes

Three hosts had a file of 20,000 bytes open with `O_RDWR`. One truncated it to 1,000 bytes, and another extended it within 3 ms. This was known as a rare and brief error, because
a smaller final size makes the kernel drop all pages a moment later. With an equal or larger one, the truncated bytes stayed in the cache.

| Cause | Fix |
|---|---|
| The MDS took the start of the pushed range from the size after the operation, which could include the extension. | It starts at the requested size. |
| The extension's push overtook the reply to the truncate, so the truncating mount never saw the smaller size. | It drops the truncated pages before its reply. |

| Version | Rounds | Transfers with old bytes | Transfers with the truncated size |
|---|---|---|---|
| Before | 1,829 | 716, still 20 ms later, and 124 brief ones | 0 |
| The reply always has the requested size, and a raise follows | 1,331 | 0 | 211 brief ones |
| The reply waits for a drop (chosen) | 1,421 | 1 brief one | 0 |

The drop of a dirty page needs a write-back, which the kernel does not send during a truncate. After 100 ms the reply therefore has the requested size, as in the second version.
The remaining old bytes were on the host in `fallocate`, which confirms a truncate's push at once, because that truncate's host could be waiting for it in turn.

## A resumed mount

For 1.0 to 1.8 s after each of 5 pauses, transfers through `O_RDWR` missed saves that began after the pause. The MDS waits for a failed mount again once it has answered a retry.
That answer waited for the push of another file, which was revoked. Its drop waited for a fill, the fill for a lease, and the MDS refuses a renewal until that answer. The callback's 1 s ended the cycle.

Such a push is now answered as pending at once, and no transfer missed a save in 5 pauses. The retries are 100 ms apart, so a window of that length remains.

## A push that times out

Beside a paused third mount, a transfer on a running host missed saves in 1 of 8 pauses, at the moment at which that mount logged a timed-out push.
A push can need the inode's lock, whose holder waits for the paused mount for 5 s. After the same 5 s the push revokes its file and is confirmed, but a file with an `O_RDWR` open cannot be revoked.
A test holds a `fallocate` in that state.

This is open. That timeout also ends any [wait cycle](push-wait-cycles.md#four-real-cycles), and the mount cannot tell one from a holder that waits for a silent host. A longer one would only make the error rarer.
