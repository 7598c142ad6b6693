# `sendfile` never saw another host's append

**Found by** the independent test of users' work: on an open descriptor, `sendfile`, `splice` and `copy_file_range` still returned 0 five seconds after a saved append.

**Cause.** `filemap_splice_read` and `generic_copy_file_checks` end at the kernel's size, and send no request there. Bypassing the page cache cured `sendfile` and
`splice` on Debian's 6.12, but not on 7.3. An AIO read of a direct open goes through `fuse_direct_IO`, which makes the same check.

**Fix.** The mount polls the size of each file that is open for reading, and raises the kernel's. The interval grows with the time since the last change, from 1 s to 1 minute.

**Still open.** Until the poll, these calls return the end of the file. An exact size would need a recall from every reader before each commit, or a permanent cache lease,
and would still not be exact: while a mount is paused or cut off, its kernel answers these calls alone, the same way whether or not the file has grown. Only blocking every writer until that host returns would prevent it.

**Cost.** One GETATTR for each interval and each open that lasts over a second.

**Tests.** `user/sendfile-stops-at-old-size` failed 1 of 1 runs without the poll, and passed 3 of 3 with it. `client/transfer-misses-new-append` is the expected failure.
