# Files with `O_RDWR` had no guard, and `fstat` undid a revocation

**Found by** the independent test of the FUSE mount.

## A paused or killed mount served old pages

**Cause.** The guard left out each file with an `O_RDWR` open, because a drop loses the data of a direct read into its mapping, and a raised size is the offset of an append.

**Fix.** A pinned page is dirty, and `/proc/PID/smaps` shows dirty pages without a request. The guard now drops the pages of a file that has none.
At the mount's end it revokes every file fully, because nothing can be saved any more.

| Option | Result |
|---|---|
| The writer waits for the silent mount's whole lease | Not built. The kernel would still be wrong afterwards. |
| Drop dirty pages too | Not built. Each would block a thread of the guard until the mount returns, and an outage would lose direct reads. |
| Keep the pages unless every process can be inspected | It never dropped any, because even root could not inspect process 1. Only the opener must be visible now. |
| Also raise the size while no descriptor has written | Undone. In a plain MDS outage, a first append left the position at 2^62, a first `pwrite` beside a transfer got `EINTR`, and `copy_file_range` within the file copied too much. Lowering the size again also lost direct reads into a new mapping. |
| Drop the pages, and keep the size (chosen) | `sendfile` still ends at the old size: `client/paused-writer-serves-old-size` is an expected failure. |

**Tests.** `client/paused-writer-serves-old-pages` and `client/killed-mount-serves-old-pages`. `client/first-append-in-outage-gets-revoked-offset`, `client/outage-loses-direct-read-into-mapping` and
`client/first-write-in-outage-gives-eintr`, from the independent test of these fixes, show what the raise broke.

The first of those scripts allowed the guard 60 s for its search of `/proc`. It now runs in a PID namespace without the other tests' processes, and allows nothing.

**Cost.** Page faults and transfers through `O_RDWR` wait after 4 s without the MDS, as the others do. The search took 51 ms for 700 processes, measured with `cat`.

## A false end of file after a cutoff

**Cause.** The bounds learned of the revoked size only at the rearm. A reply to `fstat` before it lowered the kernel's size, while the MDS did not yet wait for this mount.

**Fix.** Each reply with attributes first waits for the rearm, and is voided if the file is revoked again.

**Test.** `client/stat-after-cutoff-gives-false-end-of-file`.

**Cost.** Such a call waits for the MDS's next retry of the push, about 100 ms.
