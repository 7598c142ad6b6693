# ftruncate after a lock did nothing (open)

- **Found by** the independent test of the clients, with `sync` and without a fault.
- **Cause:** `nfs_setattr` drops the size if it equals the cached one, and a lock invalidates that size without fetching it. The remaining SETATTR equals that of `touch -m`, so the MDS must not truncate.
- **A failed attempt:** a LOCK forced a [state recovery](read-beyond-truncate-gives-zeros.md) if the size had changed. The file was then right, but the update took 96 s, because a recovery
  marks every file that the host has open for writing. Each handover of a shared log would cause that wait, so the attempt was undone.
- **Test:** `linux/locked-truncate-does-nothing` is an expected failure. An `fstat` after the lock avoids the bug.
