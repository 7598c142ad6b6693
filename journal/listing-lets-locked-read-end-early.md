# A listing let a locked read end early

**Found by.** The independent test of the clients.

**Symptom.** Without a fault, a Go program's read under a lock gave `io.EOF` before the previous holder's record, and its write there overwrote about 4% of the saved records.

**Cause.** A lock only cleared the time of the last validation. Any report of the attributes set it again, also that of a `ReadDir` which had started before the lock.

**Fix.** An invalidation is counted, and only a request that starts after it, or the lock's own reply, satisfies it. That covers the invalidations after a lost lease and a failed write too.

**Cost.** A `Stat` between the lock and the first read no longer saves that read's request. Not measured.

**Test.** `client/listing-lets-locked-read-end-early`.
