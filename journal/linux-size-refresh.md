# Linux refreshes its size before a lock

**Problem.** Four known issues had one cause: `do_setlk` invalidates the cached size, but does not fetch it. A
[header write](header-write-loses-locked-append.md) makes the old size valid again, a [truncate](locked-truncate-does-nothing.md) compares with it,
and a rename makes Linux [discard the append's GETATTR](attribute-barrier-loses-locked-append.md). Their 15 scripts also fail on Linux's own server.

**Design.** The MDS answers such a LOCK with `NFS4ERR_BAD_STATEID`. Linux drains its session, opens the file again with a GETATTR, and repeats the LOCK.

| Question | Choice | Alternative |
|---|---|---|
| When to refresh | Another open or a truncate by name can have changed the size, and it differs from the host's last accepted size and from the end of its own write. A sole writer and an overwrite in place cost nothing. | The prototype refreshed after every exclusive lock of another open. That misses a writer without a lock, and refreshes for each transaction of a database. |
| Starvation | The lock is reserved, and conflicts as if it were held. After the reopen it is granted even if the size has changed again. | The prototype reserved nothing, so a faster host could take the lock during each recovery. |
| MDS restart | A restored open has no known size. A host recovers one file at a time, because `nfs4_state_mark_reclaim_reboot` skips an open whose recovery has not begun. | |
| A further OPEN by the same owner | It does not count, because another process can get the lock before that reply is applied. | |

## The old size in 1 of 150 reads

`nfs_rename` sets its barrier after the reply, outside the session's drain. If its thread runs only while the reopen is on its way, Linux discards
the reopen's size. The next rename can then discard the `fstat`'s too. This comes from the source and from the effect of the fix; it was not traced.

Such calls hold the inode's lock, so only one barrier is outstanding. Within 2 s of one, a refresh therefore takes two reopens, and further such calls wait. A file that can have a
silly-renamed link takes one more, because its close sets a barrier without a request. The waiting call cannot be held, since the drain would wait for it.
`NFS4ERR_DELAY` would double its backoff at each handover, so it gets `NFS4ERR_RETRY_UNCACHED_REP`, which Linux repeats at once.

| `linux/rename-hides-size-from-locked-reader` with 1,200 rounds, one run each | Old sizes |
|---|---|
| One reopen | 2 |
| Two reopens | 0 |

The refusal of overlapping GETATTRs now applies only under a lock of another file. The [empty attributes](partial-attributes-lose-locked-append.md) before a CLOSE, in a listing and
[in a reclaim](restart-lets-locked-append-overwrite.md) stay, because a `stat` without a lock needs them too.

Declaring a monotonic change attribute would also make Linux accept the discarded replies. It was rejected from the source: neither a write to a DS nor an `O_DIRECT` write raises the host's value,
so an earlier GETATTR would lower the size after the host's own append.

## An exit during the recovery

`pnfs_update_layout` waits for the recovery, and an exiting process does not wait. A relayed host never calls it, and `sync` leaves only stores to a shared mapping dirty.
In `linux/exit-during-size-refresh-keeps-stores`, another host then read the old bytes.

| Option | Result |
|---|---|
| Mark every file that the host has open for writing | An [earlier attempt](locked-truncate-does-nothing.md): each handover took 80 s or more. |
| Mark those that it can map | Not built. Two shared databases would block each other, and `stat` would wait although a mapping changes no size. |
| `mdsthreshold` for each `O_RDWR` open, which Linux checks before that wait | Not built. It needs no wait, but sends the data of HDF5, SQLite and Go's `os.Create` through the MDS. |
| **Delay only the calls that can be ordered after the exit** | Chosen. Its cost is a [wait](../docs/linux-client.md#the-size-after-a-lock) without a fault, which lasts while the refreshes continue. |

That wait is not durable; a reclaim delays other hosts' changes instead.

**A wrong guess.** The first version took a LOCKU for such an exit only if it arrived before the refreshed lock was granted. The script then failed 1 of 10 runs, probably because the
repeated LOCK overtook it. A queued request has its session slot before that LOCK is sent, so the first request on each slot up to the LOCK's `sa_highest_slotid` now counts too.
With that fix, 19 of 20 later runs (10 on each kernel) passed, and none read old bytes. The other hung before its check.

**The hang was the script's.** After a write-back, a job's exit sends a LAYOUTCOMMIT, which waits for the reply that the script holds. The first repair set
`dirty_writeback_centisecs` to 0, and made that worse: 3 of 3 traced runs hung. That value is also the delay from the first dirty page to the flusher's start,
and the flusher wrote the pages within milliseconds, evidently as background work, for which a new mount has a threshold of 0. With an interval of an hour, 35 of 35 runs passed.

## A store after an unlock

A file whose locks the host had released got only a [guard](killed-linux-writes.md), on the guess that its users store only under a lock. A fourth job in that script stores after
its unlock: another host read the old bytes, after an open and after a lock. Such a host sends the same requests as one with an idle database connection.

| Option | Result |
|---|---|
| Keep the guard | Two hosts, each with connections to the same two SQLite databases, made 91 and 88 transactions in 100 s, of at most 2 s. It loses the store. |
| **Delay opens and locks, as for any other `O_RDWR` file** | Chosen, because a delay is better than a loss. The same load made 9 and 8 transactions, and each host waited once for 90 s (one run each). |
| Delay only opens | Not built. A descriptor that is already open would still read old bytes under a lock. |
| Infer from the missing GETATTR after a grant that `do_setlk` has found no mapping | Not built. A later `mmap` sends at most the GETATTR of an `fstat`. |
| An unlimited `mdsthreshold` for `O_RDWR` opens of a file that has ever been locked | Not built, and the best candidate for ending that wait. It needs a flag in the inode, and one in the record of an open, because a reclaim does not tell of a threshold. |

The older descriptors of a host that has lost `linux-sync` had the same gap for plain writes, and no guard for shared files. They now get both protections,
so the waits between locked logs that are described below are back until those files are opened again.
An empty `O_RDWR` file had been exempt as a lock file. It now gets a guard, because its first `write` can be killed.

## Regressions that the independent test found

- **A killed `write`.** The first version delayed only files with `O_RDWR`. But a busy writer waits in `write` through every recovery, and a kill then leaves its page dirty.
  The write-back overwrote another host's saved append for 1 of 40 killed jobs, in 2 of 2 runs. Writers of the other files now wait too, and their readers do not.
  `linux/kill-during-size-refresh-keeps-later-writes` has the case.
- **A lost notification.** A recovery drains the backchannel, so CB_NOTIFY_LOCK for another file got `NFS4ERR_DELAY`, and its waiter slept for 30 s.
  The MDS now repeats it (`linux/size-refresh-drops-lock-notification`).
- **A separate lock file.** The first version deleted the refusal of overlapping GETATTRs, on the wrong guess that such an append sends none. Beside renames, 18 of 200 records were then lost, against none before.
  A refresh cannot reach a file that is not locked, so the refusal is back for that case (`linux/lock-file-lets-append-overwrite`).
  That passed 9 of 9 runs. Such an append stays unsafe, as one without a lock is: with `CALL=setxattr`, 1 to 9 records were lost in 7 runs, and 2 to 4 in 3 runs of ca1c134a.
  Those losses had [another cause](lock-file-appends.md).
- **Hosts that have lost `linux-sync`.** Each refresh marked all their other files, so two hosts with several locked logs blocked each other for over 200 s. Files with locks then got no mark, which [left a gap](#a-store-after-an-unlock).
- **A killed `write` under a separate lock file** overwrote 5 of 120 saved appends. Such a LOCKU now also delays the changes of the host's shared files without locks.
- **The LOCKU of a live process** equals that of an exit. Beside a busy log, the next writer waited after 22 of 40 unlocks. A [guard](killed-linux-writes.md) has replaced that wait for `O_WRONLY`.
