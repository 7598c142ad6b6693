# A file got its former size after its mirrors had timed out

**Found by.** The independent test of the core.

**Symptom.** A Linux host called `fdatasync`, and lost power together with both mirrors. After `dead-server-timeout`, `cp` exited with 0 and
copied nothing. Another host's append took the former size as its offset, and overwrote synced bytes when the servers returned.

**Cause.** The attributes stopped waiting once the mirrors were dead, on the assumption that nobody could read the data any more. But I/O
waits for a server that has only timed out, and then continues with that size.

**Fix.** The attributes wait until the mirrors are abandoned, as I/O does.

**Cost.** `stat` of such a file waits beyond the timeout, until a mirror returns or the operator declares them dead.
The independent test of this fix found that `rm` and `mv` wait too, and that a waiting `stat` blocks its directory on Linux. That is open
(`linux/timed-out-mirrors-block-removal`), and this fix stays, because the loss was worse.
`mirrorfs rm` now asks for a provisional size, and no longer waits; that script names it if it does. `rm` on a mount calls `stat`, whose size must be right. A Linux LOOKUP without the size was rejected from the source:
`nfs_update_inode` would renew the cached one.

**The same mistake elsewhere.** The size also ignored [the Linux writes on a partial mirror](partial-mirror-hides-synced-size.md), and
[sequence witnesses](late-witness-confirms-nothing.md) counted as lost after a timeout.

**Tests.** `linux/timed-out-mirrors-hide-synced-size` and `linux/timed-out-mirrors-let-append-overwrite` each failed 1 of 1 runs before the fix.
`TestSizeOfLinuxWritesStaysUnknownUntilMirrorsAreAbandoned` has the rule.
