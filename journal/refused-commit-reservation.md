# A refused commit reserves the next grant

Eight seeds of workload 3, 30687673 and 32313207 among them, violated "no error while connected". The refusal of a commit
after a rollback revoked the intent. If the fence finished before the client's layout return arrived, that return reserved
nothing, so another writer or a truncate came first and the client could not repeat its writes. The refusal now reserves
the grant itself.

Failed attempt: keeping the intent while the mirror is suspect left seed 33037521, in which an uncompared source refuses.

## Reads after the reader's lease has expired

Seeds 30074167 and 30679001 of workload 0 violated "no revoked write". In both, a reader paused for longer than its lease,
and its read reached a removed, unfenced mirror after a revoked write. The file never held that write.

- The first reader is a Go client. `confirmRead` discards such a reply, which the model lacked. The oracle now skips this
  check for a Go client's read layout that has ended with its lease.
- The second is a Linux client, which confirms nothing. The check stays, so that seed still fails, and the limit is in
  docs/guarantees.md.

Next step: a data server that has heard nothing from the MDS for a lease period could refuse reads until its pending fences
are applied. That narrows the window, at the cost of reads during a long MDS outage.

`TestReadReturnsNoWriteOfARevokedWriter` covers the exemption with the real client, and a mutant without `confirmRead` must fail it.
The first version let the lease expire before the read, and missed that mutant, because the client renews such a lease first.
The reader is therefore also evicted, which ends its lease on the server alone.
