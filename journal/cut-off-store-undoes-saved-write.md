# A store of a cut-off host undid a later saved write

**Found by** the independent test of the operator's tools. A host stored to a mapping and was revoked, and another host saved those bytes. After the first host's return, its `fsync` succeeded and replaced them.

**Cause.** The guard keeps a dirty page, and its write-back sent each byte that differed from the baseline as a new write. The client's own check for conflicts covers only the writes that it had accepted before the cutoff.

**Fix.** Each baseline records the number of the mount's revocations. After a further one, the write-back reads the file under its grant. If a stored byte has a third value there, it discards its stores,
and the save fails with `EIO`. Leaving out only those bytes would mix two values of one word.

**Test.** `client/paused-store-undoes-saved-write` failed before. The finder's script passes.

**What remains.** Without a fault, the other host's push writes the page back, so the store takes effect after that host's write. Both are unsaved until then, and no lock orders them.
Preferring the write was not built: if it has preceded the store without a push, a successful `msync` would lose that store. A write of the baseline's own value is not recognized either.
Nor is a truncate and an extension that leave that value, as the independent test of this fix found (`client/paused-store-survives-truncate`, an expected failure).
The client learns of such a truncate only with unsaved writes.

**Failed attempt.** A build discarded every store to a page that had outlasted a revocation, once another host had changed the file. The open script passed. But a store beside another host's write to other bytes then failed with `EIO` too,
which `client/paused-store-undoes-saved-write` forbids. Both histories can leave the same bytes and size, so only the MDS can tell them apart.

The truncate epoch in a write grant does not suffice, by the code. A fill takes no grant, so it has no epoch to compare, and `recordTruncate` stores nothing without a grant since the previous truncate.
A fix needs a stored record of each file's shrinks, with their sizes, in a reply that precedes the fill. That changes the format and the protocol, and was not built.

**Cost.** One more read for such a write-back. A store during the cutoff fails too, if it has followed the other host's write to the same bytes.
