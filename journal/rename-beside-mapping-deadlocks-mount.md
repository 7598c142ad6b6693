# A rename beside a mapping deadlocked the whole mount

**Found by** an independent test of the clients. The [fix for moved directories](concurrent-directory-moves-give-estale.md) caused it.

**Cause.** The reader of the device served a LOOKUP itself, and read the path from its caller, which needs the `mmap_lock`. Another
thread held that lock in `mmap`, and waited for a write-back that nobody read.

**Fix.** That LOOKUP passes the reader's role on first. So does the GETATTR of a read after a truncate, which had the same mistake. Reads of `stat` and `syscall` in `/proc`
can wait too, for an `exec` that closes a file. So any request now loses that role after 20 ms.

**Cost.** A busy mount runs 50 timers a second, and an idle one none.

**Tests.** `client/rename-beside-mapping-deadlocks-mount` failed 1 of 1 runs before, and passed 3 of 3 after. `TestRequestsAreServedWhileInlineRequestWaits` covers the timer.
