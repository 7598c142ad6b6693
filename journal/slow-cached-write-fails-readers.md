# A slow cached write gave a mapping SIGBUS

**Found by** reading the [fix for a deadlock](cached-write-after-truncate-stalls.md), which caused it.

**Cause.** The kernel also ignores sizes while an extending write or a truncate waits for its reply. The short READ took that for the deadlock, and failed.

**Fix.** Such a request holds `writeLock` and needs no page, so the READ waits for it and reads again. That time does not count toward its timeout. No other READ fails with `EINTR` by itself.

**Cost.** The read waits for as long as the write.

**Test.** `client/slow-cached-write-fails-readers` failed 1 of 1 runs before, and passed 3 of 3 after.
