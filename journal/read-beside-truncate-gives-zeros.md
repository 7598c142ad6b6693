# A read beside another host's truncate gave zeros

**Found by** reading the [earlier fix](open-after-truncate-reads-zeros.md), and then reproduced. With a local appender, readers got up to 140 KB of zeros, and calls stalled for up to 12 s.

**Causes.** The kernel pads a short READ, and returns the padding up to its own size.

| Cause | Fix |
|---|---|
| The READ took its data before it waited for the size to fall. The lowered size included a later append. | It reads again after each wait. |
| The child's `stat` lowered the size once. An append raised it again, and the next one held the inode's lock while it waited for the READ's page. After 2 s, the READ was answered anyway. This also explains the stall. | The READ waits until each pending raise is applied, and starts another child. A deadlock ends with `EIO` after a minute. |
| The reply to an append exposed pages that were filled while the size was lowered. | The WRITE drops them first. |
| A notification raised the size to a value from before the truncate. | It is not sent after a truncate, and counts in the upper bound while it runs. |
| Without `/proc`, the READ could not read the size back. | A child does. |

The other places that raise the size are replies with attributes, which `recordReportedSize` and `forcedSize` already cover.

**Failed versions.** The first waited for a child's SETATTR that waited for the READ's page, which took 5 s in a PID namespace. The second gave `sendfile` one record of
zeros in 5 of 630 rounds. `fuse_change_attributes` sets a smaller size, and only later zeroes the last page beyond it, which an append can have extended by then.
Beside an appender, the size is now lowered by SETATTR where possible, and a raise waits for the READ's child.

**New bug,** found by its independent test. A cached append whose first part ended at a page boundary dropped its own locked page, and deadlocked.
Both drops now share one rule for that page. `client/append-after-truncate-deadlocks` failed 1 of 1 runs before, and passed 2 of 2 after.

**Second new bug,** from that test. The READ's child needed the root's lock, a rename held it and waited for an `lseek`, and that waited for the READ, for 2 minutes.
The children's names are now in a private directory, whose dentry an open caches once a minute, at the cost of a child. If the kernel has evicted it, that wait can still occur.
`client/rename-beside-short-read-stalls` passed 3 of 3 runs, in which a rename still took up to 4.4 s.

**Third new bug:** [a cached extending write deadlocked with the READ](cached-write-after-truncate-stalls.md).

**What remains, by reading.** As on a local disk, a smaller size within a page zeroes its rest while a read may be copying it. Before Linux 6.6, a cached write
does not wait for the READ's child, which may need its locked page. `filemap_read` takes a page before it reads the size, so a reader that is preempted in between
can still see that page's padding after a raise. None of these was observed.

**Cost.** Each WRITE's reply is watched. A READ behind an append starts a child, or without `/proc` one for each 100 ms. A `stat` beside an appender can wait 100 ms after a truncate.

**Tests.** `client/read-beside-truncate-gives-zeros` failed 3 of 3 runs before, with zeros in 2 to 8 of 25 rounds for each reader and mount. With the fix, none of 900 rounds had
zeros, and the longest took 1.0 s. `client/truncate-stalls-appender-and-followers` passed 24 of 24 runs.
