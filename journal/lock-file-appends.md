# Appends under a separate lock file

**Problem.** Two hosts kept a log open, and appended to it under a lock of another file. Beside a loop of `setxattr`, 1 to 10 of 200 records were lost.
Beside renames the script usually passed, but lost 4 of 200 on an overloaded machine.

**A wrong guess.** We blamed the [attribute barrier](attribute-barrier-loses-locked-append.md), and had never run the script without its second thread.
It then loses nearly every append of the other host. `do_setlk` invalidates only the locked inode, so `nfs_revalidate_file_size` finds the log's size valid,
and the WRITE is the host's first request for the log. The second thread had hidden this: its calls refreshed the size between most appends.

Lost records of `linux/lock-file-lets-append-overwrite`, relayed, on 6.12, one run each. The pauses stopped the guest for 50 to 150 ms after each 2 to 40 ms.

| Log | Second thread | Lost | With pauses | Without the refusal of overlapping GETATTRs |
|---|---|---|---|---|
| Stays open | None | 99 of 200; direct 98 | | |
| Stays open | `rename` | 0 to 4 of 200, in earlier runs | 13 of 238 | 18 of 200, in an earlier run |
| Stays open, `actimeo=0` | `rename` | 0 of 200 | 9 of 244 | 16 of 200 |
| Opened under the lock | `rename` | 0 of 200; direct too | 0 of 274; on 6.1, 0 of 296 | 0 of 200 |
| Opened under the lock | `setxattr` | 0 of 200; direct too | 0 of 282 | 0 of 200 |

With an open log, knfsd lost 99 of 200 beside `setxattr`, and 5 of 10 without a second thread, on both kernels.

## Replies that could refresh the size

These come from the uses of `NFS_INO_INVALID_SIZE` and from the state manager in Linux 6.12. None was built.

| Reply | Why it is no fix |
|---|---|
| The `change_info` of SETXATTR | It invalidates the size already. The loss needs no SETXATTR. |
| Other attributes after the previous WRITE or LAYOUTCOMMIT | `nfs_grow_file` has made the size valid. `nfs_update_inode` and `nfs_check_inode_attributes` invalidate it only for a file without buffered writers. `nfs_set_pageerror` does so for a failed write. |
| Refusing the WRITE | It equals an intended overwrite, and Linux repeats it at the same offset. |
| Delaying the lock until the cached size expires | The server does not know `acregmax`, which is 60 s by default. |
| Recalling a delegation of the log | A host with a delegation grants opens and locks by itself. It would need a new one after each recall, and only an OPEN can grant one. |
| `SEQ4_STATUS_ADMIN_STATE_REVOKED` in the reply to the LOCK | This one would reach the log. But `nfs41_handle_some_state_revoked` marks every open of the host, and tests them one by one while all its calls wait. If the MDS restarts meanwhile, `nfs4_state_mark_reclaim_reboot` skips the marked opens, and the host loses their locks. It loses them without a restart too: `nfs4_reset_seqids` discards the lock stateids of each open that it marks, and `nfs4_lock_expired` takes no lock again. |

**Decision.** A log that stays open is the client's limit of an append without a lock, and `linux/append-under-lock-file-overwrites-other-host` is its control.
The two older scripts now open the log under the lock, as close-to-open requires, and have no mark.

**What remains.** The refusal of overlapping GETATTRs stays, because it reduces the losses of an open log. It rests on a margin of 50 ms, so only its unit test covers it.
By the source, an append after an open can still be misplaced if one barrier discards the OPEN's size, a second one that of the append's GETATTR in spite of that margin,
and no other reply brings the size between them. Neither the pauses nor an appender that was starved for 100 or 300 ms at a time reproduced that (5 runs, 240 records).
With renames, that starved appender lost 5 of 40 records on knfsd.
