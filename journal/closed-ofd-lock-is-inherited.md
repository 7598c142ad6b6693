# A new descriptor inherited the OFD lock of a closed one

**Found by** the independent test of the clients: the lock of a closed `O_RDONLY` descriptor stayed until an unrelated later descriptor was closed.

**Cause.** The owner ID of an OFD or `flock` lock is derived from the address of a `struct file`, which the kernel reuses. While the CLOSE waited
for unsaved writes, a LOCK through the new open bound the old ranges to that open.

**Fix.** A lock call waits while its owner's other `File` is closing, which also covers `CloseInBackground` in Go. That alone is insufficient,
because RELEASE is asynchronous and can follow the new LOCK. So the client records the open of each range, and RELEASE unlocks the ranges of its own open.

**Test.** `client/closed-ofd-lock-is-inherited` fails without the fix. `TestLockAfterCloseInBackgroundInheritsNoRanges` and
`TestUnlockAndCloseReleasesOnlyTheRangesOfItsFile` cover the two orders.

**Cost.** A lock with a reused owner ID waits for the earlier close, and so for its save. A late RELEASE takes one round trip per range.
