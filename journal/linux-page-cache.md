# A Linux host's own commit hid another host's write

`TestCheckerPassesThroughMounts` failed once in CI. In a `lock` test case, the 6.12 host read data that the 6.1 host had
overwritten 20 s earlier.

## Wrong guesses

The report suggested a read under a lock, after a failover and during a rebuild. None of that mattered.

- The read was the audit after the test case: an open and a read, without a lock. The load was suspended for those 20 s.
- The history seemed to show that the reader had not written since the missed write. A violation lists only the writes that
  overlap the wrong byte, so it omitted any write to bytes 0 to 2999.
- A lost increment of the change attribute, a stale mirror and the clock-skew rule were suspected from reading the code.

A temporary load of eight `lock` groups without any fault failed in the same way in 3 of 4 runs of 60 s (seeds 10100 to 10103).

## The cause

The tracepoints `nfs_set_cache_invalid` and `nfs_refresh_inode_exit` showed this order in both traces that were read.

| Host A | Host B | Change attribute |
|---|---|---|
| Locks bytes 0 to 2999, and reads the whole file into its cache | Holds a lock on the other bytes | 37 |
| | Writes and commits | 38 |
| Writes and commits | | 39 |
| Closes and opens. Its cached value is 39, so it keeps the pages. | | 39 |

NFSv4 has no attributes from before an operation. `nfs_post_op_update_inode_force_wcc_locked` (`fs/nfs/inode.c:2132` in Debian's
6.12.124) substitutes the cached ones, so the whole difference counts as the host's own. Its callers are LAYOUTCOMMIT, a WRITE
through the metadata server (MDS), and `fallocate`, which mirrorfs refuses. `nfs4_update_changeattr_locked` (`nfs4proc.c:1281`)
does the same with the result of SETXATTR and REMOVEXATTR. No other code replaces the cached value of a regular file without
an invalidation.

## Options

| Option | Verdict |
|---|---|
| Invalidate after every LAYOUTCOMMIT | Needs no state, but a host would read again each file that it has written. Not built. |
| Do so unless the host's commits explain every increment since its first open | Chosen. It costs 8 bytes for each open file of a client, in memory only. A refresh from a mirror during the writes also increments the attribute, and then costs the writer its cache. |
| Also accept the value of any later GETATTR as known | Linux discards that reply if it processes the commit's reply first. Not built. |
| Invalidate by failing the GETATTR with `NFS4ERR_DELAY`, which Linux ignores there | Worked, in 25736e7. The result of SETXATTR had to be falsified. |
| Invalidate by incrementing the attribute again after the reply has its value | Chosen. Every reply is true. |

Writes through the MDS and changes of xattrs are rare, so they always get that increment.

`TestOwnChangeDoesNotHideWriteOfAnotherClient` fails without the change on 6.1 and 6.12, for a commit and for an xattr.
CI's run of the checker (seed 1, 20 s) failed in this way in 2 of 60 runs at 9503875, and in none of 60 at 96f05e8, on 4-core
virtual machines. Of the first series, 40 runs shared a machine in pairs.

## What no server can do

`nfs_update_inode` (`inode.c:2311`) only notes a new change attribute while the host has the file open for writing. The pages are
discarded at the next lock, or at an open that finds no other descriptor (`nfs_inode_attach_open_context`). This follows from
the source, and holds for every NFS server.

## A host's own size

One of four runs of the whole kernel suite lost a line in a loop of `open` with `O_APPEND`, `write` and `close`, on one host and without
a fault. `nfs_update_inode` (`inode.c:2364`) accepts a smaller size once the file's pages are clean, and the MDS refreshed the size from
a mirror only for other hosts. We infer that the OPEN overtook the LAYOUTCOMMIT of the previous `close`. After `fdatasync`, which sends
no LAYOUTCOMMIT, the loss needed no race. Each row is a subtest of `TestAppendFollowsOwnWriteWithoutLayoutCommit` that failed without its change.

| Reply with the old size | Loss | Change |
|---|---|---|
| OPEN | The second append overwrote the first. | The writer's own GETATTR also refreshes the size. That adds a call to a data server while the host has the write intent. |
| READDIR, so a plain `ls` | The same | The entry of a file that is being written has no size. A refresh would cost a call for each such file. |
| A LAYOUTCOMMIT whose reply follows a later append | The third append overwrote the second. | That reply has no size. `nfs_post_op_update_inode_force_wcc` (`inode.c:2189`) always takes it as the newest. |
| Any reply in transit during an append, on NFSv4.2 | 11 of 200 appends, with the three changes above | `change_attr_type` is now undefined. With "monotonic", a higher change attribute overrides the barrier that `nfs_writeback_check_extend` (`write.c:1482`) sets. |

Wrong guess: that a reclaim has the same effect. A test of it passed before any change, and the restart path is unchanged.
