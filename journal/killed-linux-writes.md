# The write-back of a killed Linux write

**Problem.** On a host with layouts and `sync`, a `write` first copies its page, and then waits in `pnfs_update_layout` for any state recovery or LAYOUTRETURN.
If the process is killed there, its exit skips the flush, and no server gets a request. The periodic write-back can then undo another host's saved write.
`linux/killed-write-keeps-later-changes` lost all three of its files that way: `other host` became `othtwohost`.

**It is no limit of the client.** On knfsd, three jobs that were killed in a `write` during an outage ended only after it, and undid nothing (one run).
A WRITE without pNFS is queued at once, and the process waits for its page uninterruptibly.

An idle process with an open descriptor sends the same requests as the killed one: none. The write-back also equals a live write, because `stat`, `close`
or a lock flushes the page as a stable WRITE. So for each conflict the MDS must either delay the other host or refuse this one.

| Option | Result |
|---|---|
| Delay every later writer for 80 s | The first design. Beside a busy log, 7 to 22 of 40 locked appends waited without a fault, and an open for as long as the refreshes recurred. |
| Refuse every overlapping write | Not built. After an MDS restart, two live hosts that take turns on a file without locks would get `EIO`. |
| `mdsthreshold`, which Linux checks before the wait | It would relay every write. It is used for [hosts without `linux-sync`](relayed-linux-hosts.md#three-data-paths). |
| Ask the host: under a write delegation, CB_GETATTR tells whether a page is dirty | Not built. Only an OPEN can carry a delegation. An idle host sends one only in a recovery of all its opens, in which [a restart costs it locks](linux-size-refresh.md). |
| Cancel the write, and take a quick repetition for a live process | Not built. That is a guess by time, and a `read` of the page repeats it too. |
| **Refuse after appends and locks; delay other changes** | Chosen: `flushbarrier.Guard`. |

A live process has no reason to overwrite what another host has appended or written under a lock, unless it takes the lock, which ends the guard.
The guard stores the changed ranges with their commits. Meanwhile Linux hosts write through the MDS, which alone sees their ranges.

- Linux can extend an append to a whole page. The MDS therefore compares the overlap, and refuses only different bytes.
- Linux flushes before it asks for a lock, and again after the grant. A process that was already waiting makes only the second flush, so it gets the lock first.
- A Go or FUSE client needs its grant before it tells an offset, so its OPEN states `O_APPEND`.

**Cost.** A writer that overwrites or truncates without a lock waits, now also after a DS fault or a drain. A refused write-back gives `EIO` to the call that flushed it.

**A wrong guess.** The first version covered only later opens and locks, as if nothing else could be ordered after the kill. A scheduler can, so the guard now covers open descriptors too.
Two hosts with recurring refreshes would then block each other forever, so a wait ends after 2 minutes, and the refusal takes over.

The guard at first also covered stores to a mapping outside a file's locks, which it could only refuse. They now [delay opens and locks](linux-size-refresh.md#a-store-after-an-unlock).

## Why the wait stays

A write-only file was expected to have no dirty page between two calls. In the source of 6.12:

1. `nfs_file_write` copies the data before it flushes. A kill in one of the waits of `pnfs_update_layout` makes `nfs_page_async_flush` mark the page dirty again, before any request.
2. The exit's flush fails in `nfs_wait_bit_killable`. The page references the open context, so `__put_nfs_open_context` sends no CLOSE. Until the write-back, that host sends what an idle one sends.
3. No callback and no recovery flushes a page. The flushes in `fs/nfs` are those of a system call, of memory reclaim and of the flusher thread.
4. Only `nfs4_callback_getattr` reports `nfs_have_writebacks`, and only under a write delegation. Its recall runs the state manager, and so is itself such a wait.
5. A later `write` of that host proves nothing, because `nfs_file_fsync` flushes only its range.
6. The write-back has the stateid and the credential of a live write, and is stable too if a `stat` causes it.

So when another host overwrites the file, the MDS cannot know whether the page exists, nor recognize it later. It has three answers:

| Answer | With a killed writer | With an idle one |
|---|---|---|
| Accept the overwrite, and each later write | A saved write is undone. | Right |
| Accept it, and refuse overlapping writes for 80 s | Right | `EIO` after a mere MDS restart, as for a job whose log is truncated by its rotation |
| **Delay it until the write-back is due** | Right | Right, after 80 s |

Only a descriptor that never enters `pnfs_update_layout` avoids step 1, and that is a relayed one. A finite `mdsthreshold` does not help, because the killed write itself can cross it.
