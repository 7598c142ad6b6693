# A cached extending write deadlocked with a short READ

**Found by** two independent tests of the [fix for zeros beside a truncate](read-beside-truncate-gives-zeros.md), which caused it.
After another host's truncate or a local `O_TRUNC`, reads and writes waited for a minute or longer.

**Cause.** The READ holds its page until the kernel's size falls. The write holds the inode's lock and waits for that page, so no child can send a SETATTR.
The kernel ignores the child's GETATTR too, presumably because the write has set `FUSE_I_SIZE_UNSTABLE`.

**Fix.** If the child reports that all its replies were ignored although no write ended, the READ fails with `EINTR`. That unlocks the page and exposes no padding.
The other wait for such a child, in `lowerSizeForDescriptor`, holds no page and ends after 2 s.

**Cost, open.** The kernel retries a failed read-ahead, but that retry can lock the page before the write does, and its error reaches the caller.
`client/read-beside-cached-write-gives-eintr` is the intermittent failure (1 of 5 runs, once in 396 rounds). A mapping gets SIGBUS there (`client/mapping-beside-cached-write-gets-sigbus`, 5 of 5 runs in an independent test).

**Tried.** `EIO` instead of `EINTR` ended the stall too, but a process failed in 2 of 3 runs.

Once the write waits for the page, the READ can only fail or expose zeros. Only an `O_TRUNC` open lowers the size without the lock and despite that flag, but to 0, and it discards dirty pages.

**Failed attempt: prevent that state.** Without `HANDLE_KILLPRIV_V2`, a GETXATTR precedes each cached write. There the mount took the write grant, deferred recalls and lowered the size.
The mapping still got SIGBUS in 2 of 2 runs, and two reads of another test returned zeros.

**Built and not kept.** Without `ATOMIC_O_TRUNC`, local `O_TRUNC` opens gave no error in 47 rounds, against 10 in 149. Other hosts' truncates still gave both errors.
It changes every truncating open on every mount, and no time was left to test that.

**Tests.** `client/local-truncating-open-hangs-file` failed 1 of 1 runs before. `client/cached-write-after-truncate-stalls` failed 3 of 3 in the independent test, and passed
one later run without the fix. With it, each passed 7 of 7 runs, and one on Linux 6.1, where a round took up to 15 s at a load average above 200. Their readers retry `EINTR`.
Copies that also reject zeros passed once on each kind of restricted mount.
