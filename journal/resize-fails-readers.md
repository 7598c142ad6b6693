# Resizes on two hosts gave readers SIGBUS

**Found by** the independent test of the recorded requests. Two hosts resized a file without a fault, and reading its header gave SIGBUS or `EINTR`.

**Cause.** A file with `O_RDWR` got a truncate gate only after a `write`. A local resize holds the inode's lock just as well, and can wait for a short fill under it.

**Fix.** A local truncate or `fallocate` counts as that write, once the file has a cached page. Counting every resize lost data in
`client/push-loses-direct-read`, because a program sizes its output before it maps it.

**Test.** `client/concurrent-truncates-fail-reads`.

**Cost.** Other hosts' truncates wait for such a host, and make its kernel drop all pages, even one that a direct read has pinned. The speed was not measured.
