# Overlapping readers starved a write lock

- **Found by** the review of the manual's limits.
- **Symptom:** 50 later shared locks were granted before a waiting exclusive one.
- **Cause:** a request yielded only to a waiter that could be granted at once; see [the queue](lock-queue.md).

**Fix.** A blocking request now also yields to a blocked waiter, unless its owner holds a lock in the file. Strict order would deadlock a holder that waits for a child's
shared lock, which works on a local disk. The waiter's precedence therefore ends after 10 s. It later gets
[another](nested-shared-locks-stall-behind-writer.md) of up to twice the length. A fixed length would still starve it behind slow readers, and a new precedence for each reader would delay every child of that holder.

A waiter that delays others is notified, and leaves the queue if it has given up. A timer drives that, because Linux polls only every 30 s.
Requests that do not block still ignore the queue. The queue for write grants has no shared mode, so it needed no change.

**Cost:** readers now wait for an earlier writer, and for up to 2.5 s for one that has given up.

**Tests:** `client/readers-starve-write-lock` failed 1 of 1 runs before, and passed 3 of 3 after. `TestWaitingWriterPrecedesLaterReaders` has each rule.
