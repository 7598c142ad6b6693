# Many waiters for one lock nearly stopped it

**Found by** the independent test of access control. 19 of 800 threads of one mount got a `flock` lock in 90 s.

**Cause.** A client sends one lock request at a time for each file, and had no queue for them. Every notification and every reply woke
all waiters. The unlock and the first waiter competed with 800 polls, and that waiter then lost its position at the MDS.

**Fix.** `client/lockqueue.go` wakes only the notified owner, and admits unlocks first and then the oldest call. Polls get every second turn,
so that a lost notification starves nobody. It has no cost.

**Test.** `access/many-lock-waiters-stall` served all 800 in 3 s, in 2 runs of 2.
