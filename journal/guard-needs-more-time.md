# The guard needed more than its second

**Found by** the independent stress test. Beside a paused mount, a mapping had old bytes for 6 to 10 s after another host's `fsync`. So had half of 50,000 small mapped files.

**Cause.** The MDS waited for a fixed 5 s, of which the guard has one. It revoked about 20,000 files or 4 GiB of pages in a second, and unmapped about 20 GiB.

**Fix.** Every second, the mount estimates that work at 2,500 files, 1 GiB of pages and 4 GiB of mappings a second. It declares any excess, rounded up to a power of two seconds and at most 64 s,
by EXTEND_PUSH_LEASE. The MDS stores it in the client's record, so that the next leader waits for it too.

Starting earlier was not built, because renewals leave at most 3 s. Parallel drops would only move the limit.

**Tests.** `TestSaveWaitsForExtendedPushLease` and `TestLeaseExtensionCoversFilesPagesAndMappings`. The tester's `paused-mount-serves-old-large-mapping` and `many-mappings-serve-old-bytes`
passed one run and ten. They need gigabytes, so CI's scripts of those names stop the guard for 2.5 s instead.

**Cost.** A silent mount with a large cache delays a write to its open files for up to 69 s, once. A mount with over 64 MiB of open cached files reads the maps of every process each second.
The client record has version 6, and the protocol a new operation. With an older MDS, the wait stays at 5 s.

## What no wait covers

- **A frozen guard.** If it is stopped with the mount, no process is left to drop a page, and only a wait without an end would be right (`client/frozen-guard-serves-old-pages`).
- **`umount -f`.** The aborted connection takes no notification, and the kernel keeps the pages (`client/forced-unmount-serves-old-pages`).

Both are expected failures.
