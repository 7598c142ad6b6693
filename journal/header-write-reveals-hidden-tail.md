# A follower read zeros while Linux appended and a third host overwrote

- **Found by** the independent test of the later fixes for the clients. A follower read 2 MiB of zeros, also with the mount option `sync`.
- **Cause:** the WRITEs of a flush through the MDS arrive in any order, so other hosts get the size up to the first hole. Any other host's grant ended
  that. So did a second Linux host's WRITE, an MDS restart, and a COMMIT that [overtook queued WRITEs](follower-of-large-copy-gets-zeros.md). A listing never had it.

## Fix

The MDS tracks the exact holes for all writers of a file, and stores the visible size while there are any.

| Request | Rule |
|---|---|
| GETATTR, READDIR | The size ends at the first hole, or at the caller's own last write. |
| A write grant, a truncate, a change of the mtime | It waits until the holes are gone, because its reply has the whole size. |
| A COMMIT, or a stable WRITE, beyond a hole | It waits until the hole is filled, or for 2 s without a WRITE for it. The hole then counts as part of a sparse file. |
| None for 80 s | The writer counts as lost, and the whole size shows with a new change attribute. |

Keeping the tail hidden during the other host's grant was rejected without being built: that host's append would overwrite the tail.

**Cost:** a sparse flush of several WRITEs to a contended file takes 2 s longer. A Linux host that dies in mid-flush delays Go and FUSE writers for 80 s.
The MDS store has a new kind of record.

**Tests:** `linux/header-write-reveals-hidden-tail`, and the tests that use `startFlushWithHole`.
