# An append during a reclaim overwrote a saved record

- **Found by** the independent test of the Linux client. Release 573aadc has it too.
- **Symptom:** with `sync` and under an exclusive lock, an `O_APPEND` write just after an MDS restart replaced another host's synced record.
- **Cause:** the append's GETATTR waits for the reclaim, whose OPEN asks only for the type and the file ID. We infer that Linux then takes the older GETATTR's reply as outdated, and keeps its cached size.
- **Fix:** that OPEN gets no attributes, which leaves the host's inode unchanged. No cost.
- **Elsewhere:** other OPENs return the size. READDIR and CLOSE had the same cause, and have their own fixes. The replies to LAYOUTCOMMIT and SETXATTR also omit the size, and were not tested for it.
- **Tests:** `TestLinuxOpenWithoutASizeGetsNoAttributes`. `linux/restart-lets-locked-append-overwrite` lost 5 of 20 records in its one run before the fix, and passed 4 of 4 with it, one on 6.1.
