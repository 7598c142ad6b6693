# The kernel kept a truncated size if no path led to the mount

**Found by** the independent test of the clients, without a fault. After another host's truncate, `SEEK_END` gave the old size, also under a lock, so an append left 15,000 zeros.
The mount had been unmounted lazily, or lacked the right to search its own root. The fourth release does the same.

**Cause.** Only a child lowers the size, and it needs a path. After its error the mount took the size for lowered, and so went on voiding the other replies beside a writer.

**Fix.** `fuse_get_tree` accepts the descriptor of a running connection, so a privileged mount makes a second mount that is in no file tree. It closes that with the last open file.
An unprivileged one remembers the failure, drops all pages at a push, and lets the callers' own replies lower the size. It looks for a path during the push, because the attempt voids the caller's reply.

| Option | Why not |
|---|---|
| A descriptor of the root, from the start | It would make every `umount` fail with `EBUSY`. |
| The job's descriptor in `/proc` | The job can close or reuse it during the child's call. |
| A wider mode in the reply to a child | The kernel would use it for the concurrent checks of other users too. |

**Tests.** `client/unreachable-root-keeps-truncated-size` and `client/denied-root-keeps-truncated-size` each had six wrong results of nine before. The second mount also worked on Linux 6.1.

**What remains.** Without a child, nothing confirms that the kernel has applied such a reply, which a concurrent change of the file can void.

**A second bug** on such a mount: an untraced `pwrite` into another host's extension got `EINTR` at each repetition, because only a child narrowed the possible offsets of an append.
The refused WRITE holds the inode's lock too, and now does that itself (`client/denied-root-repeats-eintr`, which failed before).

**Cost.** On an unprivileged mount, another host's truncate of a file that is only mapped needs one more call of a child.
