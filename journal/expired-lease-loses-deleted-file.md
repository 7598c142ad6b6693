# A deletion destroyed a file that a client with an expired lease had open

- **Found by** the review of the manual's limits.
- **Symptom:** a client was cut off for longer than its lease, another deleted a file that it had open, and its next read gave `ESTALE`.
- **Cause:** the end of the lease released the opens together with the locks, although a plain open blocks nobody.

**Fix.** The MDS remembers the files that such a client had open, and postpones their deletion, so that it can open them again. The first analysis
rejected that, because a dead host would hold space and quota. It holds neither: the files leave their quota, and are deleted as soon as a server is low on space or a
writer lacks it, before any trash is purged. Otherwise they stay for an hour, or for one lease period after a client with the same name has connected.

**Cost:** `df` shows a dead host's deleted files for that hour, and a writer that needs their space waits about 2 s.

**Tests:** `TestOpenFileSurvivesDeletionAfterLeaseExpiry` was the expected failure, and passed 3 of 3 runs, as did `TestFileOfExpiredLeaseYieldsItsSpace`.

The list was at first lost in an MDS restart. It is now stored, which costs one record for each expiry. `TestDeletedFileSurvivesLeaseExpiryAndRestart` fails if that record is not loaded.

This fix caused three bugs: [zeros after a restore](restored-deleted-file-reads-zeros.md), [`ENOSPC` in grace](kept-file-fills-cluster-in-grace.md) and
[a lost file that stayed](removed-lost-file-blocks-remove-server.md).

## What remains

No fix covers a cutoff of any length. The MDS cannot tell that client from a dead one, whose deleted files must free their space in the end.
Expected failures: `TestDeletedFileIsStaleAfterLeaseExpiryAndSpaceShortage`, and the unit test `TestExpiredOpenKeepsFileForOneHour`.

If the MDS restarts before the lease has expired, it never learns of that client's plain opens, so the client must return within its grace period. That needs a
commit for each open, or keeping every deleted file for an hour after any missed grace period.
A prototype of the second, without a durable record, let that client read its file, and four scripts about space in grace passed. But an unrelated file of 40 MiB,
removed after grace, still had its objects 30 s later. One dead client would stop every `rm` of an older file from freeing space for an hour, and the MDS would list them all in memory.
It was discarded as worse than the bug. The first was not built.

## A missed grace period

A narrower form of that prototype is now in place. The older files that have no link at the end of grace become expired opens of each client that has missed it, in the existing record.
That covers a file that was already unlinked at the restart, and one that was removed during grace. A later `rm` frees its space at once.

- **Cost:** with a dead client, unrelated files that were removed during grace keep their space for an hour, unless it runs short.
- **Left:** a removal after grace, which `TestDeletedFileIsStaleAfterGraceExpiry` now waits for; it remains an expected failure. By the source, also a second restart before grace has ended for the other clients,
  and the files beyond 262,144 divided by the number of missing clients.
- **Tests:** `TestUnlinkedFileSurvivesMissedGrace` failed 5 of 5 runs before, and passed 5 of 5. `TestFileOfMissedGraceYieldsItsSpace` guards the cost, and passes with or without the fix.
  `mds/missed-grace-loses-deleted-file` runs real processes, and also removes a file during grace. It lost both files in 2 of 2 runs before, and passed 6 of 6.
