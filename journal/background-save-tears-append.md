# A background save tore a cached append

**Found by** the independent test of the core. Without a fault, 14 of 30 snapshots ended inside an append through a cached descriptor. After a kill of the mount, so did 5 of 8 files, for good.

**Cause.** The kernel splits such an append at a page boundary. The mount only deferred recalls between the two parts, so a save in the background or for memory committed the first one alone.

**Fix.** The first part waits for the memory and the quota of the whole append, and goes to a record with room for the rest. That record is not sent before the rest has joined it, so the mirrors get
both in one write. The wait ends with the grant, with a write-back of the file, or after 5 s, because the caller can have been killed.

Marking the rest as the continuation of a large append was not built: in a stream of large appends, each would continue the previous one without end.

**Test.** `client/background-save-tears-cached-append` saw 96 of 200 bytes before. The finder's two scripts pass.

**A new bug**, found by the independent test of this fix: `fsync` took 5 s if no rest followed, as for a call that `RLIMIT_FSIZE` had shortened to a page boundary.
An FSYNC, or a FLUSH of the same thread, now ends the wait (`client/whole-append-delays-fsync`).

**Still open:** a `close` or an unlock by another thread waits (`client/shortened-append-delays-close`, an expected failure). Neither request holds the inode's lock, so it can also arrive between the two parts,
and ending the wait there would save half an append.

**An older one, still open**, from the same test: the kernel also ends a WRITE where the next page of the caller's buffer is not resident, at any offset. The mount does not expect a rest there,
so another host's record landed inside 9 of 150 appends (`client/buffer-fault-splits-cached-append`, an expected failure). A fix must trace every cached append, and count its remaining bytes over several parts. [An attempt](buffer-fault-splits-append.md) caused regressions.

**What remains.** The request does not tell whether a second part follows, so for an untraced caller the wait would delay each `fsync` or `close` after an append that ends at a page boundary
(`client/background-save-tears-untraced-append`, an expected failure).

An attempt held an untraced first part too, and ended the wait at any FSYNC, FLUSH or lock request. The script's append stayed whole, but `fchmod`, `ftruncate` and `futimens` each took 5 s after a whole append that ended at a page boundary.
Those could end the wait too. But any `close` between the parts would still tear the append, as [a page fault on its buffer](buffer-fault-splits-append.md) still did, so it was not kept.

**Cost.** An append that exceeds a quota gets `EDQUOT` instead of a short count. If a caller is killed between the parts, its exit can wait for 5 s.
