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
| Fail every GETATTR after a LAYOUTCOMMIT | Needs no state, but a host would read again each file that it has written. Not built. |
| Fail it unless the host's commits explain every increment since its first open | Chosen. It costs 8 bytes for each open file of a client, in memory only. Another host's `stat` during the writes also increments the attribute, and then costs the writer its cache. |
| Also accept the value of any later GETATTR as known | Linux discards that reply if it processes the commit's reply first. Not built. |
| Omit the attribute from the result's bitmap | RFC 8881 requires it. `NFS4ERR_DELAY` is legal, and `nfs4_xdr_dec_layoutcommit` ignores it. |

Writes through the MDS and changes of xattrs are rare, so their replies never carry the value.

`TestOwnChangeDoesNotHideWriteOfAnotherClient` fails without the change on 6.1 and 6.12, for a commit and for an xattr.

## What no server can do

`nfs_update_inode` (`inode.c:2311`) only notes a new change attribute while the host has the file open for writing. The pages are
discarded at the next lock, or at an open that finds no other descriptor (`nfs_inode_attach_open_context`). This follows from
the source, and holds for every NFS server.
