# What stays open on the Linux client

Each has a script in `test/reproducers/scripts/linux` that is expected to fail, and that failed with its symptom on Linux 6.12, or on 6.1 if its name says so.

| Script | Why no change to a server fixes it |
|---|---|
| `open-beside-writer-shows-old-pages` | The OPEN has the new change attribute, but Linux [defers the invalidation](linux-page-cache.md#what-no-server-can-do). In `nfs_update_inode`, neither that nor a new size discards pages while the file has writers. Only `NFS4ERR_STALE` or another filehandle would: the first breaks the open descriptor, and the second hides the host's own writes from it. |
| `unlocked-append-overwrites-other-host` | A WRITE has [no append flag](linux-close.md#what-no-server-can-do). Without `O_APPEND`, the script sends the same requests, and must then overwrite. |
| `direct-write-returns-zero-on-linux-6-1` | On 6.1, `nfs_direct_write_reschedule_io` does not queue the failed requests again. The upstream fix, b11243f720ee, was reverted in that series. A dead DS cannot avoid the error, and a LAYOUTGET does not tell `O_DIRECT`. |
| `close-without-sync-loses-data` | The pages were [never sent](linux-sync-option.md). The mirror is dead, and `close` [waits for no reply of the MDS](linux-close.md#the-kernel-path), so no running server can delay or fail it. |

For the last two, a 6.1 guest was run with the MDS and all data servers killed. Its `close` of dirty pages succeeded, and its `O_DIRECT` write returned 0.
No server takes part in either result, so only a design without write layouts could avoid them.

Four more need to know whether a host has dirty pages, which only CB_GETATTR under a write delegation tells.
[That attempt failed](linux-mark-outlasted.md#failed-attempt-a-write-delegation).

| Script | Alternatives |
|---|---|
| `exit-during-reclaim-skips-flush` | `pnfs_update_layout` fails in its wait for the state manager, before any request. The host then sends exactly what it would send if the job were still running. A build that delayed every `open` and `stat` of all reclaimed files passed the script in its one run. But another host's `cat` of a synced log on a mount with `sync` then took 80 s after a restart. That would stop every listing and follower of a running job, to hide a window of milliseconds on mounts without `sync`, so it was not kept. |
| `two-interrupted-flushes-undo-saved-write` | A write-back is the same WRITE whether or not a program has changed its page since. In the script, the servers get the same requests for six files, of which three must keep one host's data and three the other's. It failed 1 of 1 runs, and a version with two files passed its only run. |
| `late-write-back-follows-restart` | A mark that ends only at the close would block a file for as long as any Linux host keeps it open after a recall. If no mirror has received the canceled WRITE, nobody knows its offset: the statistics have none, and `ff_layout_io_track_ds_error` ignores `EAGAIN`. The later write then looks like the repetition of an interrupted `fsync`. The [range check](partial-write-back-ends-mark.md) therefore needs a mirror that has received the WRITE and is still running. |
| `truncate-waits-after-data-server-pause` | The requests of a successful `fsync` and a truncate equal those of a truncate whose own flush was interrupted and partly continued. The rule that [ends a mark at a later truncate](linux-unmarked-recall.md#fix) therefore excludes marks with a visible interruption. |
