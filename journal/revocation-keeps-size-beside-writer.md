# A Linux host's append was confirmed without its size

**Found by** the attempt to write a test for a [push that waits for its attributes](unapplied-push-is-confirmed.md). With descriptors for reading and for writing on a mount, `sendfile` missed a direct Linux
host's saved append if one GETATTR took 20 ms. The known issue had named 5 s.

**Cause.** After 20 ms the mount revoked the file and confirmed the push, unless an open had `O_RDWR`. But beside any writer, a revocation keeps the size.

**Fix.** It does so only without a writer.

**Test.** `client/unknown-size-hides-linux-append` failed before.

**A wrong guess.** Its first version passed, because the rule for its proxy lacked `linux-sync`, which made the guest a relayed host.

**What remains.** After 5 s the push is still confirmed (`client/slow-size-hides-linux-append`, an expected failure). The GETATTR waits for an unfinished flush, whose next WRITE waits for that push.
A fix must raise the size without knowing it, so it must hold the inode's lock from that raise until a child has lowered the size again. Otherwise `generic_write_checks` gives an append the revoked size as its offset.
That was not built.

**An attempt.** Beside a reader and a writer, the timeout left the push pending. With a GETATTR that was delayed for 15 s, the Linux host's save then waited, and the transfer had the append (one run).
Three loads of a direct Linux host beside such a mount did not produce the cycle, with or without that change: a copy of 128 MiB with a follower, appends of 8 MiB with `fdatasync`, and flushes of 600 scattered pages.

It was not kept, because that does not show that the cycle is impossible. `PushLinuxFlushes` has no timeout, and precedes the acknowledgment of all flushes on a store, so one cycle would also stop the other files there.
The change is safe once the GETATTR of a push provably waits for no such acknowledgment.

**Cost.** Such a flush can now wait for 5 s beside those two descriptors, as it already could beside `O_RDWR`.
