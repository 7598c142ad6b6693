# A Linux flush after a truncate to 0 never returned

- **Found by** `TestMountHasPOSIXSemantics`, which timed out on 3 of 4 client versions at a load average near 200. The traces showed a delayed LAYOUTGET every 15 s.
- **Cause:** an indirect layout names the server of one mirror, but a truncate to 0 drops all mirrors, and only a direct grant placed new ones.
- **Fix:** an indirect grant places them too, like a read layout. No cost.
- **What remains:** each of those files had first been marked for 80 s, without a fault. That was not traced. A reader's LAYOUTGET may have overtaken the return of a writer's layout.
- **Test:** `TestLinuxFlushOfTruncatedFileGetsAnIndirectLayout` failed before the fix, and passes with it.
