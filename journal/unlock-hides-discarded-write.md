# An unlock succeeded after its write was discarded

**Found by** the independent history checker: after a pause of 5 s, lock, write and unlock all succeeded, and the next holder read the old record.

**Cause.** `Unlock` waited until the writes were saved or discarded, and did not return the file's write error.

**Fix.** It releases the lock and returns that error. So does a read-only `File` that held a write lock, which can protect another descriptor's writes.
A downgrade fails and keeps the write lock, because its caller would take the error to mean that nothing has changed.

**Test.** `history/unlock-succeeds-after-discarded-write` failed 1 of 1 runs without the fix, and passed 3 of 3 with it.
