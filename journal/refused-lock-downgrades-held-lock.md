# A refused read lock downgraded the caller's write lock

**Found by** the second independent check of recorded requests.

**Symptom.** A call for a read lock that overlaps the caller's write lock is in flight at an MDS restart, and then fails with `EAGAIN`.
Another host can now lock bytes of that write lock.

**Cause.** The client reclaimed as if the downgrade had been executed, so that it could not conflict with the next reader's lock.

**Fix.** It reclaims the write lock. The MDS refuses that only if another client's recorded lock conflicts, which proves that the
downgrade was executed. The client then reclaims the ranges that the call has left. Only that case costs a round trip.

**Tests.** `TestInterruptedReadLockThatIsDeniedKeepsTheWriteLock` fails at 573aadc, and `TestInterruptedReleaseDoesNotReclaimTheLock`
covers the executed downgrade. `history/refused-lock-downgrades-held-lock` passed 2 runs of 2.
