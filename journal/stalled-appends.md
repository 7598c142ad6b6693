# A stalled append overwrote zeros, was torn, or was read at a wrong offset

**Found by** the review of the manual's limits, and reproduced by the independent test of the FUSE mount. Each append stalls in a page fault on its buffer, while another host appends.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An untraced `RWF_APPEND` replaced a saved record of zeros. | A write over zeros counted as a plain one. | It gets `EINTR` there too. | `client/untraced-append-overwrites-saved-zeros` |
| Another append landed inside an untraced one. | Only a traced second part required the end of the first. | An untraced one does too, and gives a short count. | `client/untraced-cached-append-is-torn` |
| `sendfile` gave the append in place of the other host's. | `stat` raised the size without the inode's lock after 2 s. | It reports the size, and leaves the kernel's alone. | `client/stalled-append-is-read-at-wrong-offset` |

The last two scripts first waited for the other host's `close` before they ended the stall. That `close` now [waits for the lock](unapplied-push-is-confirmed.md), so they run it in a thread.

**Cost.** An untraced plain write can get `EINTR` in a hole that another host has just created. So can an untraced append that follows one which ended at a page boundary.
