# A queue for lock waiters

Waiters polled with a growing delay, so the process that had just unlocked nearly always won. With four processes that
each held a lock for 50 ms, one waited for up to 16 s.

The MDS now queues denied blocking requests and sends CB_NOTIFY_LOCK (RFC 8881 §9.6, §20.11).

| Option | Why not |
|---|---|
| Hold the LOCK request until it can be granted | Each waiter occupies a session slot, and cannot be canceled. |
| Strict order: yield to every earlier waiter that conflicts | A holder that extends its lock would wait for its own waiter, forever. A request yields only to a waiter that could be granted now. Overlapping readers could thus starve a writer, until [a later fix](readers-starve-write-lock.md). |
| Requests that do not block yield too | A waiter that has given up would cause `EAGAIN` on a free lock. |
| Expire abandoned waiters when they reach the head | Sixty timed-out `flock -w` calls would idle the lock for a minute. They are notified, and expire, together. |

The mount began each blocking call with a request that does not block, which bypassed the queue. It no longer does.

The queue is lost in a restart. Go clients poll every 200 ms and rejoin. Linux polls every 30 s once the server promises
notifications; without that promise, its backoff would lose its position at every turn.
