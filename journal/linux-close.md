# Making close mean saved on Linux

[The checker found](checker.md#linux-closes-a-file-with-unsaved-writes) that `close` can succeed with unsaved data. The
first release concluded that no change to a server fixes it, and required the mount option `sync`. That was wrong; see
[the barrier](#the-barrier). The sections before it describe the first attempt.

## The kernel path

From Debian's sources of 6.1.197 and 6.12.124, which agree on every step.

1. `nfs4_file_flush` calls `nfs_wb_all`, which writes the dirty pages once, commits once, and does not look again.
2. A failed WRITE to an NFSv3 data server (DS) ends as `RESET_TO_PNFS` in `ff_layout_async_handle_error`. `ff_layout_reset_write`
   then calls `nfs_redirty_request`, which ends the page's writeback and records no error. A failed COMMIT ends as a
   verifier mismatch in `nfs_commit_release_pages`, with the same effect.
3. A recall needs no failed server. It cancels the requests in flight, and `ff_layout_write_prepare_common` and
   `ff_layout_commit_prepare_common` fail those that start later.
4. Each dirty page references the open context, so `close` does not release it and sends no CLOSE. The LAYOUTERROR,
   LAYOUTCOMMIT and LAYOUTRETURN are asynchronous.

Only `nfs_file_fsync` loops until `redirtied_pages` stops changing. With `sync`, every `write` calls it.

## Options

"Fails" means that `TestCloseSavesDataAfterAFailedWrite` failed on 6.1 and 6.12. The other verdicts come from the source.

| Option | Verdict |
|---|---|
| No change | Fails with a killed, a restarted and a paused DS, and with recalls alone. Under a busy second writer, one guest had not sent its CLOSE after 2 minutes. |
| `FF_FLAGS_NO_IO_THRU_MDS` | Fails with a killed DS. The flag only removes paths to the metadata server (MDS). |
| A DS status that resends through the MDS | The NFSv3 handler never returns `RESET_TO_MDS`. An NFSv4 DS would not help: an error status or a refused connection first invalidates the segment, and an invalid segment gives `RESET_TO_PNFS` before either handler runs. |
| `NFS3ERR_JUKEBOX` or `NFS3ERR_PERM` for a fenced or stale handle | Linux repeats the request synchronously, but with the same handle, which must stay refused. After a recall it does not repeat it at all. |
| Handles and a listening socket that survive a DS restart | Unstable writes still end in a verifier mismatch. It also does nothing for a dead DS or a recall, and breaks the rule that a handle is valid for one run. |
| Recall with `clora_changed` false | Fails with recalls. 6.1 ignores the flag, and 6.12 still fails the COMMIT of the recalled segment. |
| Hold or fail the LAYOUTRETURN or the CLOSE | `close` waits for neither (step 4). |
| Make the client flush by a callback | No callback writes dirty pages. |
| A WRITE reply with a count of 0, which gives `EIO` | Linux then discards the data, so a routine recall would become an application error. A dead DS sends no reply. |
| Delay other hosts until the writer has repeated its writes | It saves nothing, stalls them for 30 s, and misses recalls, whose canceled writes Linux does not report. |
| No write layouts for Linux | The MDS would carry every byte, and clients must write directly to the mirrors. Not built. |
| Mount option `write=wait` | Passes with a killed DS, because `close` is then a second attempt. Fails with recalls. |
| Mount option `sync` | Passes all four cases on both kernels, with NFS 4.1 and 4.2. Chosen. |

## Cost of sync

Seconds without and with `sync`, alternately, on 6.12 with 4.2 under emulation. The load average of the 32 cores exceeded 50.

| Workload | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `dd bs=4k`, 4 MiB | 1.49, 17.91 | 0.50, 5.04 | 0.65, 10.46 |
| `dd bs=64k`, 32 MiB | 7.83, 13.54 | 2.46, 6.33 | 4.31, 10.67 |
| `dd bs=1M`, 32 MiB | 7.85, 6.81 | 2.72, 2.73 | 4.72, 5.02 |
| `cp`, 32 MiB | 6.50, 7.30 | 2.50, 2.73 | 7.72, 5.18 |
| `tar x`, 100 files | 8.14, 10.94 | 3.08, 3.71 | 8.05, 7.96 |
| The genomics pipeline | 22.82, 21.77 | 14.28, 21.97 | 18.34, 25.36 |

## The checker without its fsync

With `sync` and a plain `close`, seed 5006 passed with 120 s of faults. The directed load was rebuilt from its description: only
`large` episodes, of at most 1 MiB, with five times as many truncates. Without `sync`, seeds 11 and 12 failed within 14 s.
With it, seeds 11, 12 and 13 passed with 100 s of faults each. The first run of seed 11 with `sync` never started its cluster: the 6.1
guest spun while it enabled its tracepoints.

## Wrong guess

The first version of the test required a CLOSE in the trace when `close` returned. A finished request can hold the open context
a little longer, so that could blame a saved file. The test now requires that no WRITE or COMMIT follows the return.

## The barrier

Without `sync`, `cp` past a quota exited 0 with a short file (28 of 28), a paused DS undid a truncate (6 of 6), and another host
read zeros after a DS failure (9 of 11) or beside a second writer (8 of 8). Three of the verdicts above were wrong:

- Linux does report canceled writes. Each LAYOUTRETURN carries `ff_iostats4`, in which a WRITE counts as requested when it is
  sent (`ff_layout_write_prepare_common`) and as completed when it is stable (`nfs4_ff_layout_stat_io_end_write`).
- A count of 0 is the right reply if the write can never succeed: `nfs_writeback_result` turns it into `EIO`.
- An explicit unlock was always safe: `do_unlk` calls `nfs_iocounter_wait`.

| Question | Choice | Rejected |
|---|---|---|
| Which files wait after an MDS restart? | Those with a stored mark, and those for which a DS has an unstable WRITE without a COMMIT, a refused request, or another WRITE count than its peer. The DS is asked when a request needs the answer, when the grant leaves the record, or after 10 to 20 s. | Every reclaimed file: 45 s for all. A recent write time: it marks every busy file and compares two clocks. |
| How does a DS know a Linux writer? | The layout's synthetic user ID, which also carries the policy for a full disk. Other clients' writes cost two comparisons. | A filehandle bit or a probe field, which a DS of the first release refuses during an upgrade. |
| How does an OPEN avoid overtaking the report? | Its GETATTR asks every mirror, and waits after a failure, during a recall, and for a flush without progress. | A hook in OPEN: every client sends GETATTR with it, and a cached open sends only GETATTR. |
| When does a mark end while the file stays open? | After 80 s, if the host answers a callback and its mirrors are idle. | At the next complete flush. The rest of the interrupted flush, and an `O_SYNC` write of another descriptor, look the same but leave the pages dirty. |
| When is a writer recalled for a waiter? | During its LAYOUTCOMMIT, whose reply waits for the callback's; when idle; or by a limit. | The growing hold of [the first release](linux-client.md#the-hang-of-two-writers), which interrupted flushes by design. |
| What bounds starvation? | Nothing: the waiter proceeds when the writer pauses, syncs or closes. | A queued change passes the second mark, as in 585af9a. The write-back then undoes it silently. |
| How does a quota stop Linux? | The mirrors fail its writes, and the recall follows. A marked file may grow by 1 GiB. | A recall alone, which was the fault. A count of 0 alone: `nfs_file_write` returns only `EDQUOT`, `EFBIG` and `ENOSPC`, so a program would write until its `close`. |

### Failed attempts

- **A sent count of 0 is not a received one.** The first version recalled a writer at its quota as soon as a DS had failed a write,
  and then gave it no mark. On 6.1 the recall canceled that WRITE before its reply was read, and `cp` exited 0 with 3 of 12 MiB.
  The first failure is now a stable reply, which Linux counts as not delivered. Without that confirmation the file is marked.
- **One write-back period is too short.** With marks of 40 s, the checker (seed 9104) read stale data 53 s after a 6.1 host's `close`.
  On 6.1 a whole-file flush leaves `writeback_index` at its last page (`mm/page-writeback.c:2433`), so the next periodic pass writes
  at most that page, as a trace confirmed. `redirty_tail_locked` then restarts the inode's 30 s if another inode is newer. Tests with one
  dirty file missed that. The truncate test now has a second one, and a mark lasts 80 s.
- **One thread writes back a whole mount.** In seed 9207 it waited for a shared file behind another host's mark, and its own file's
  mark expired meanwhile. A delayed flush now prolongs all marks of its host.
- **A restarted DS shows no interruption.** In seed 9210 all servers restarted during a `close`, and the new runs reported no flush.
  A mirror whose server has restarted since the grant now counts as unreachable.
- **All queries at once.** With 25,000 files of 250 scripted Linux clients, asking every mirror 2 s after the reclaim delayed
  a GETATTR by 0.06, 0.18 and 1.38 s in three restarts, at a load average above 60. The queries are now spread over 10 s.
  The reclaims took 0.32, 0.34 and 0.52 s, against 0.48, 0.56 and 0.63 s for other clients, so the noise exceeds any cost.

### What no server can do

Line numbers are those of Debian's 6.12.124.

- **Save the pages before `close` returns.** `nfs4_file_flush` (`fs/nfs/nfs4file.c:111`) calls `nfs_wb_all` (`write.c:2023`) once,
  and `nfs_redirty_request` (`write.c:1404`) records no error. The table of options lists the attempts; FILE_SYNC replies did not
  help either. If the host dies first, `status` names the file.
- **See a WRITE that is canceled before it is sent.** `ff_layout_write_prepare_common` (`flexfilelayout.c:1759`) exits on an invalid
  segment before it counts the request, and `ff_layout_io_track_ds_error` (`:1397`) ignores `EAGAIN`. `initiate_file_draining`
  (`callback_proc.c:249`) gives the same answer for a segment in use and for an idle one that has statistics. Only a segment
  without earlier I/O differs, and the MDS uses that. Marking every recalled writer would close the gap, but would delay
  each handover of a shared file, and each repair of an open one, by 80 s.
  Three more probes were rejected from the source. A recall of all layouts does report a segment in use (`callback_proc.c:322`), but
  interrupts every file of the host and moves their flushes to the MDS. CB_RECALL_ANY skips open files (`pnfs.c:2788`). A held
  LAYOUTRETURN blocks new flushes (`pnfs.c:2217`), but only the recall of a used segment causes one, and a writer may have no second segment.
- **Refresh a reader's size after a truncate.** LAYOUTGET carries no GETATTR, and `nfs3_read_done` (`nfs3proc.c:860`) ignores a DS's
  attributes. A DS that hid a later, unsaved append would make `nfs_read_completion` (`read.c:161`) return zeros in its place.
- **Order appends across hosts.** `nfs_file_write` (`file.c:647`) takes the offset from the cached size, and a WRITE has no append flag.
- **Tell `rmdir` from `unlink`.** `nfs4_proc_remove` and `nfs4_proc_rmdir` (`nfs4proc.c:4914`, `:4942`) send the same REMOVE.

### The checker on default mounts

`TestCheckerPassesThroughMounts` with 120 s of faults, up to 12 runs at once at a load average of 40 to 170.

| Commit | Seeds | Failures |
|---|---|---|
| c62984d | 9101 to 9110 | 9103 and 9104: a Go client's write got `NFS4ERR_IO` just after a DS disk was replaced. |
| 2dbac13 | 9103, 9104 | 9104: the stale read after 40 s. |
| bcb5076 | 9201 to 9210 | 9207 and 9210: the short files. |
| 585af9a | 9207, 9210, 9301 to 9310 | No wrong result. 9301 and 9307: a step exceeded the checker's 3 minutes. |

The longest call of each of the last runs took 106 to 177 s.

## Shortening the waits

A temporary log of every mark and every flush request showed a chain. Host A has a mark on a shared file that it keeps open. Host B's
flush of that file waits, and blocks B's write-back thread. B's truncate of another file waits for that write-back.

| Wait | Observed | Change |
|---|---|---|
| Each restart gave a stored mark 80 s. | 14 renewals of one mark in 40 s | The record holds the remaining duration, updated every 2 s. No clock is trusted, and outages and grace do not count. |
| Each reclaim suspected the same stored grant again. | 8 renewals of that mark | Only the first reclaim of an epoch resets the timer. |
| Linux slept in its retry interval when the mark ended. | Up to 18 s, twice in a chain | Up to 8 requests of a host are held if the mark is due within 20 s. |
| The next grant was reserved for A, which had nothing to write. | One more refusal, so 15 s | An expired mark releases the intent and the reservation. |
| Any delayed flush prolonged its host's marks. | 60 s, after a delay of 0.1 s too | The last 40 s of the timer pause until 5 s after that flush is granted. |

The first and the last change alone left seed 9301 failing, with a truncate of 179 s. Without the held requests, the longest calls
of five runs took 91 to 154 s. With all changes, those of 11 runs took 84 to 124 s. The seed does not determine the timing: the old code
passed 9301 and 9307 on a second attempt, with 149 and 136 s. A new interruption still resets the timer, so no bound exists under faults.

A mark that ends after 10 minutes of pauses is now recorded as a lost flush.

Line numbers below are those of Debian's 6.1.197. None of these ideas was built.

| Idea | Verdict |
|---|---|
| Start the write-back from the server | Every caller of `nfs_wb_all`, `nfs_sync_inode` and `nfs_sync_mapping` serves a local call. A delegation's return flushes only in `nfs4_inode_return_delegation` (`delegation.c:760`), which a recall does not use. |
| End a mark at a LOCKU | `do_unlk` waits for the pages of one lock owner only. |
| End it at a complete flush from offset 0 | `nfs_wb_page` and an `O_SYNC` write of the first page look the same. |
| Ask the host with CB_GETATTR | This would be exact: the change attribute is one higher while any page is unsaved (`nfs4_callback_getattr`). It needs a write delegation, which only an OPEN can grant, and under which Linux takes locks and opens locally. |

### Results

Each run has one guest of each kernel, and 120 s of faults.

| Commit | Seeds | Result |
|---|---|---|
| d447cc7 | Eight | All failed: the checker called `lstat` on its own machine with a guest's path. |
| 385d4c1 | 9307, 9401 to 9410 | All passed. The longest calls took 85 to 137 s. |
| 385d4c1 | 9301 | No wrong result, but a truncate exceeded the checker's 3 minutes. |
| 385d4c1, with the temporary log | 9301, six times | All passed, with 93 to 144 s. |

The failure of 9301 is open. Its trace fits one more reset of the timer, when the 6.1 host's blocked write-back resumed. In four of the six
logged runs, 6.1 returned a layout with unfinished writes, although it had neither a recall nor an error to report. In the one trace
examined, the first write-back after a reclaim sent two LAYOUTGETs for one page, canceled its own WRITEs and returned the layout.
The pages are then dirty again, so the reset is right. Why Linux does this is unknown.

## Ending a mark at lock attempts

A temporary load of eight `lock` groups needed no fault to stall. At a load average of 30 to 85, the recall of an idle writer met a
starting flush 4 to 7 times in 60 s. In six of the seven traces that were read, `fsync` had saved the pages within 250 ms; in the
seventh, the recall had canceled only a read. The marked host then polled for a lock whose holder waited for the mark. The longest calls
of seeds 10104 to 10107 took 178, 144, 105 and 111 s, and the first seed exceeded the checker's 3 minutes. Such a waiter also pauses
its own host's marks, which fits the truncates of 114 to 138 s in three of four runs of seed 9301.

`do_setlk` (`fs/nfs/file.c:806` in 6.12.124) flushes the whole file before each LOCK. A mark now ends after three nonblocking attempts,
at least 1 s apart, without a write since the first.

| Load | Longest call before | After |
|---|---|---|
| The eight `lock` groups (afterwards seeds 10108 to 10111) | 105 to 178 s | 2.6 to 3.5 s |
| Seed 9301, 120 s, four runs each, all passed | 102, 114, 123 and 138 s | 85, 94, 95 and 113 s |
| Seed 1, 20 s, 60 runs each | Up to 120 s | Up to 92 s; over 75 s in 11 runs |

The remaining long calls are truncates behind the host's own mark.

| Other idea, none built | Verdict |
|---|---|
| End the mark at the first LOCK, LOCKU or SETATTR | The flush of that very call can be the interrupted one. |
| Require a LAYOUTCOMMIT under a newer grant before that request | Background write-back sends one in the middle of another flush. |
| Count blocking attempts too | Linux repeats them without a flush. A host that waits in `F_SETLKW` therefore still needs the timer. |
| One period instead of two on 6.12 | Its periodic pass also starts where a background pass stopped (`mm/page-writeback.c:2619`). |
| Let a host truncate to 0 behind its own mark | The write-back can run between the SETATTR and the removal of the pages. |

### A retransmission looked like an unfinished flush

With 120 s of the `lock` load, seed 10112 still exceeded the 3 minutes, and seeds 10113 and 10114 had calls of 37 s. In the two traces
that were read, Linux had closed a DS connection during the holder's last WRITE, as `ff_layout_cancel_io` (`flexfilelayout.c:2253`) does
for the recall of any file. We infer that one mirror counted the retransmission. Unequal counts mean an unfinished flush, so the recall
waited for its limit of 30 s, and the lock attempts ended no mark. A DS now counts each XID of a grant once.

Afterwards the longest calls of seeds 10112 to 10115 took 3.9 to 4.4 s. At fc5138e, the unchanged checker passed seeds 10120 to 10129
with 120 s of faults, whose longest calls were truncates of 80 to 98 s, and 24 runs of seed 1 with 20 s.
