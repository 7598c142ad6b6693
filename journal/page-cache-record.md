# A record of mappings, transfers, truncates and locks under faults

**Problem.** The checker's mounts use no mapping, and it neither pauses nor cuts them off. [`test/pagecache`](../test/pagecache/check.py) does.

Its first runs found [truncated bytes on a truncating host](concurrent-truncates.md). It is not in CI, because its excuses depend on the times of the faults.

Seeds 101 to 110 then found [failed reads](concurrent-truncates.md#readers-failed-beside-a-local-resize) in two runs, and [old bytes after an eviction](evicted-writer-skips-push.md) in one of them.

Seeds 201 to 210 and 301 to 310 each had one run with old bytes [after an eviction and a restart](evicted-writer-skips-push.md#a-restart-forgot-an-evicted-mount).
Of seeds 401 to 404, with only those two faults, one had that too, and one [a save beside a truncate](save-beside-truncate-is-missed.md).

After those fixes, seeds 501 to 510 had no violation in 28,503 changes, 954,438 reads and 126 faults. They counted 22 errors of revoked writers, and in one run 1,078 old reads on a silent mount that stores to the file.
