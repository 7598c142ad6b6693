# Making the stock Linux client work

The first mount worked: 40 MiB by pNFS through a restart of the metadata server (MDS), on 6.1 and 6.12, with no
change to the servers. Every fault that the kernel found needed a second host, a hung data server (DS) or `O_DIRECT`.

## The harness

A shell script in the guest was the first idea. It cannot hold dirty pages across a fault, because Linux flushes a
file whenever any process closes a descriptor of it. So the test binary runs in the guest and makes single system
calls for the test on the host.

Killing a DS does not test an error report, because the MDS sees the dead server itself. The tests fence one mirror
through its control port, which only the writer can notice. The anonymous LAYOUTRETURN carries the error only on
4.1, and the test keeps a LAYOUTCOMMIT pending so that Linux does not return the layout earlier. On 4.2 the error
leaves in a LAYOUTERROR on the lost session, and the MDS decodes it there.

## Faults found

**Another host read a closed file as empty.** One of about 230 rounds of the close-to-open test read no bytes
from a marker file, on an overloaded machine. We infer that `close` returned before its LAYOUTCOMMIT. It certainly
does while a second descriptor is open: that case failed at once (4,096 bytes read of 8,192). An unlock sends no
LAYOUTCOMMIT either. Options:

- Recall the writer at each foreign OPEN. That cancels its writes, and misses readers that only lock.
- Ask a mirror for its status at each foreign GETATTR. A fence at the writer's own epoch returns the durable length
  and refuses nothing. Chosen. It costs one control call and one DS sync, only while a Linux host holds the intent.

**Two writers never finished.** Linux cancels its writes on a recall, and the MDS recalled after 2 ms. Two hosts
needed 6.9 and 9.4 s for 80 synced writes of 64 KiB, and writes of 8 MiB had not finished after 2 minutes. A longer
minimum hold only moves the limit. An adaptive one needs a sign of progress, and LAYOUTCOMMIT is none, since one
mirror's reply triggers it. After 8 conflicts in a series, the MDS answers LAYOUTUNAVAILABLE and takes the writes
itself. With only that change the 80 writes took 1.8 and 2.8 s, and four writes of 8 MiB took 4.4 s. That answer caused the
hang below, and is gone.

**A recall overtook its LAYOUTGET reply.** Contention alone caused 1 to 3 repairs, with a report from a client that
held no intent. From the kernel source we inferred that Linux answers NOMATCHING_LAYOUT and then uses the layout.
Recalls now carry referring calls (RFC 8881 section 2.10.6.3), and the contention tests accept no report
in the repair history.

**A recalled writer never returned its layout.** In two runs, both on 6.12 with 4.2, `fsync` hung after a DS kill.
The client repeated LAYOUTGET, the MDS answered RECALLCONFLICT, and the repeated recall got OLD_STATEID. The first
guess was that the client had dropped the layout, so the MDS now repeats such a recall with the next seqid. The hang
came back, and a capture showed the client accepting each new seqid, which means that a segment was still in use.
We infer that it waits for its own LAYOUTGET. A LAYOUTGET that arrives 3 s into a recall now ends the old layout,
and BAD_STATEID makes Linux discard it. More than 60 targeted DS kills did not reproduce the hang without that
change, so only a stub client tests it (`TestHolderOfAStalledRecallGetsANewLayout`); the effect on Linux is inferred.

**A reader of a paused DS hung.** Only writers were recalled when a server failed, and Linux never gives up on a
connected server. Readers are now recalled too.

**`O_DIRECT` reads ended early** in a file that a truncate had extended: 4 bytes of 8. Linux fills in zeros after a
DS's EOF only in the page cache. Extending the objects would have made every such truncate a DS write. The
filehandle carries the file size instead, which needed 7-byte lengths to fit in 64 bytes, and every truncate
recalls the readers.

## The hang of two writers

The tests with disjoint writers hung now and then, with no intent on the MDS and no traffic. The first attempts to
print stacks hung too: a new process closes its inherited descriptor of the file, and that flushes it. Read from
inside the test process, the stack showed `fsync` in `folio_wait_writeback` with no RPC under way. All three hung
guests (6.1) had a `pnfs_mds_fallback_pg_init_write` event, and the trace that we read in full had it directly after
LAYOUTUNAVAILABLE.

The cause is in Linux, and the code is the same in 6.1 and 6.12. `nfs_pageio_reset_write_mds` replaces `pg_ops`
before it flushes the mirrors. The new operations have no `pg_get_mirror`, so only mirror 0 is flushed, and the
requests queued for mirror 1 are lost. Their pages stay in writeback forever. Linux queues each page for mirror 1
first, so the hang needs a recall between the two mirrors, followed by a refusal. A server cannot tell that LAYOUTGET
from the first one of a flush, so no refusal is safe. Options:

- Clear `clora_changed`, so that Linux cancels nothing. 6.1 ignores the flag. Not built.
- Recall only a writer that a DS reports as idle. That adds a delay to each handover of a lock. Not built.
- Grow the hold of a host fourfold after each turn in which it saved nothing, from 25 ms to 25.6 s. Chosen. The sign
  of progress is a LAYOUTCOMMIT with an offset, which needs a stable reply. It also ends the hold. One mirror's reply
  can cause it, which costs a turn. A host that saves data in every turn keeps the hold of 2 ms.

A flushing host also gets DELAY instead of LAYOUTTRYLATER, which Linux treats as a refusal after two lease periods.

| Two hosts, one file for each round | Rounds | Hung guests |
|---|---|---|
| LAYOUTUNAVAILABLE, two 6.1 hosts, 6 MiB each | 25 | 3 |
| Growing hold, the same hosts | 20 | 0 |
| Growing hold, 6.12 and 6.1, alternately 6 MiB and 8 writes of 64 KiB each | 64 | 0 |

The tests also required an empty repair history, which is wrong. Linux does not report a write that a recall
cancels. If that write reached one mirror and a comparison comes before its repetition, the mirrors do differ: 8 of
the 64 rounds had such a repair. The tests now accept that evidence alone, and only if the trace has a canceled
write. They also forbid I/O through the MDS, which fails with the old answer whether or not the kernel hangs.

## The mtime of a lost commit

Setting the mtime to the present at each revocation would change files whose writes were all committed. So each DS
stores the time of an object's last client write, and the revocation of an intent raises the mtime to it, if the
write belongs to that intent. A commit follows its writes, so committed files keep their mtime unless the clock of
the DS is ahead. Revocation precedes any later writer or explicit mtime; copies and comparisons change no time.

The Go client takes a new ctime, or for appends a new mtime, as a sign of another writer, and its own unsaved writes
must not look like one. The ctime therefore follows only for Linux, whose uncommitted writes are saved, and the
append check needs both times to change. By our reading this also closes a loss: a Go appender could overwrite what a
dead Linux host had appended with `fdatasync`. One case remains: a host that loses a commit in an MDS restart, gets a
new layout, and writes nothing under it.

## Restart stall

The MDS serves within milliseconds of its start, but a busy client waited over 3 s in 8 of 24 restarts, which is
Linux's delay after a refused reconnect. The listening socket now outlives the process.

- **systemd** keeps it in the service's file descriptor store, and passes it back by `LISTEN_FDS`. A socket unit would
  repeat the address of the configuration file, and would start a stopped MDS at the next connection. The store is
  emptied at a stop, so a stopped MDS refuses connections and Go clients fail over at once.
- **A local cluster** may have no owner process. `node restart` opens the next socket with `SO_REUSEPORT` before the
  kill. `node kill` leaves the port closed.

| Longest call of a writer that syncs every append | Restarts | Over 3 s | Others |
|---|---|---|---|
| Before: kill, then start | 24 | 5 (3.1 to 3.3 s) | 0.08 to 0.64 s |
| After: `node restart` | 24 | 0 | 0.08 to 0.35 s |

Both builds ran side by side on a loaded machine, on all four client versions. Under a real systemd user manager,
the socket kept its inode through a SIGKILL and a `systemctl restart`, and was closed by `systemctl stop`. The stall
under systemd, which includes `RestartSec=1`, was not measured.

## Review of the layout changes

This review was independent of the work on the changes.

| Change | Verdict |
|---|---|
| LAYOUTUNAVAILABLE after 8 conflicts | Faulty: it caused the hang. Replaced. |
| Attribute refresh from a mirror | Sound. The query refuses none of the holder's writes, skips mirrors with a pending cut, and is discarded if the epoch has changed. It can show the length of unsaved data, as size recovery does. It missed a holder whose client record had just expired; it now reads the kind of client from the intent. |
| A LAYOUTGET 3 s into a recall ends the layout | Safe for writes, because the intent is released only after a fence. One gap, from reading alone: a LAYOUTGET inside an OPEN gets no BAD_STATEID, so a reader that has received no recall for 3 s could keep a stale layout that the MDS has forgotten. Since fixed: only a LAYOUTGET with the layout's own stateid ends it (`TestStalledRecallOutlastsARequestWithAnOpenStateID`). |
| The pipeline test restarts the killed DS before it verifies | The restart is needed, because a file closed just before the kill waits for its server. It was less strict: the required repair could follow the restart, and the result could come from the page cache. Both are now checked while the server is down. |

## The known traps

A name without a package is a test or subtest in `test/kernel`.

| | Trap | How it is closed | Test |
|---|---|---|---|
| 1 | A clean reclaim does not prove equal mirrors | The file stays unverified until digests agree; a lost lease is evidence | `client_closes`, `client_dies` |
| 2 | Nor does an empty LAYOUTRETURN | The same; LAYOUTERROR is evidence, on a lost session too | `TestErrorDuringOutageIsRepairedFromTheOtherMirror` |
| 3 | Persist before replying | Every compound waits for durability | promises `TestP1SyncWaitsForDurableLayoutCommit`, `TestP2ReplyAndRepairWaitForDurableEvidence` |
| 4 | LAYOUTCOMMIT with an old stateid, or none | Honored while the intent lasts; size, change attribute and mtime come from the mirrors | `commit_after_restart`, `fdatasync_then_client_death`, `flush_without_commit` |
| 5 | LAYOUTCOMMIT after one mirror | Handles enforce only verified lengths | `killed`, `paused` |
| 6 | The reclaim precedes its report | Verdict at RECLAIM_COMPLETE; one writer for each file | promises `TestP3SuspectFileIsRepaired` |
| 7 | Reports carry no mirror set version | A report counts only from the intent's holder, for its mirrors | promises `TestF3StaleReportIsRejectedAndFileIsRepaired` |
| 8 | A second restart in grace | Intents and evidence are durable, reclaims are not | promises `TestP2AcknowledgedEvidenceSurvivesMDSRestart` |
| 9 | Reclaim after lease loss | Durable client records | session `TestLease`, nfsserver `TestPerClientGrace` |
| 10 | Grants during grace | Grace for each client; an unreclaimed intent blocks its file | promises `TestP5LayoutWaitsForReclaimOfPreviousWriter` |
| 11 | Writes racing a fence | Check and write under one lock; the fence syncs | objectstore `TestNoWriteLandsAfterItsFence` |
| 12 | Delayed writes | A higher epoch for each grant; a duplicate filter | ds `TestWriteWithHigherEpochFencesOlderWriters`, `TestRetransmittedWriteDoesNotOverwriteANewerOne` |
| 13 | ACCESS reports from fences | They never count against a server; read errors are no evidence | `TestErrorDuringOutageIsRepairedFromTheOtherMirror`, `killed_under_reader` |
| 14 | DS restart | Handles are valid for one run; a failed sync stops the DS | `restarted`, ds `TestFailedSyncStopsTheServer` |
| 15 | Concurrent writers | One holder at a time, with turns that grow | `overlapping_writers`, `disjoint_large_writes` |
| 16 | Truncate | Recall, then a durable cut that a fence applies once | `truncate_under_writer`, `Truncate` |
| 17 | Stale readers | Recall, and no newer attributes until the return | `reader_of_moved_mirror`, `paused_under_reader` |
| 18 | Repair source | Chosen among mirrors that were in every layout | `TestErrorDuringOutageIsRepairedFromTheOtherMirror` |
| 19 | Layouts that Linux discards | Recalled after the last CLOSE; referring calls | `discarded_layout`, session `TestCallbacks` |
| 20 | Replay | Reply cache, durable replay records and create verifiers | `namespace_changes_run_once` |

## Failures of the harness

**A guest panicked in its first mount,** once in several hundred boots on loaded machines. The instruction pointer was one byte into a
two-byte no-op in `secure_tcp_seq_and_ts_off`, where the first TCP connection patches a static key. We infer that multithreaded emulation
kept a translation of the temporary `int3`. A guest now makes two connections to itself before it reports to the test, so that this panic
repeats the boot. The panic is too rare to confirm the effect.
A loop that toggles tracepoints later confirmed the cause: 3 of 3 guests panicked at an `int3` within 12 s, and 0 of 3 in 40 s with `-accel tcg,thread=single`.
That option is not used, because the tests of races need CPUs that run in parallel. The guests of the scripts now make the same two connections.

**`TestMountReconnectsFromPrivilegedPort` found no socket** in 4 of 20 runs at a load average of 60. In the three with logs, the emulated
followers kept losing the leader for up to 0.4 s, which closes the forwarded connection. The test now sends requests until it sees a socket.

**`interruptFlush` waited for a successful WRITE that never came,** at a load average above 100. The recall had canceled all of them, and
that test disables the write-back. It now accepts a canceled WRITE too.

## Durations of faults under emulation

These figures were in docs/linux-client.md. They were not measured again after the changes to failure detection.

Measured by `MIRRORFS_KERNEL_TESTS=1 go test -v ./test/kernel` on a 32-core machine that other tests kept at a load average
of 100, with the client under QEMU's software emulation and all servers on one disk. The times include the client's CPU
time, so they are upper bounds for its timeouts and retries.

| Fault | Call | Duration | Runs |
|---|---|---|---|
| `mirrorfs node restart` of the MDS | The slowest synced append of 4 KiB | 0.14 to 0.49 s | 24 |
| `node kill` and `node start`, which close the NFS socket | The same | 0.15 to 0.69 s | 24 |
| Leader of three members killed, mounted through a follower | Write 2 MiB and sync | 0.8 to 1.9 s | 8 |
| DS killed | Read 2 MiB | 0.4 to 1.7 s | 16 |
| DS paused | Read 2 MiB | 1.7 to 3.2 s | 16 |

Linux waits 3 s after a refused connection, which can happen while the socket is closed, although it did not in those
24 restarts. A follower accepts connections during a failover, and the socket stays open during a restart by systemd or
by `mirrorfs node restart`. After a crash, systemd waits 1 s before it restarts.

## A CLOSE and a recall that waited for each other

In checker seed 10214, a `close` hung for 3 minutes after DS restarts. The trace has a CLOSE that got `NFS4ERR_DELAY` every
0.1 s, and a recall of that file's layout, always with seqid 5, that Linux answered with `NFS4ERR_DELAY` every 2 s.

Linux sends LAYOUTRETURN, GETATTR and CLOSE in one compound. The MDS delays a GETATTR of the size while the caller has a stale
layout, as it did in the first release. Linux completes that return only after the CLOSE (`nfs4_free_closedata`), and defers recalls
during a return (`pnfs_check_callback_stateid`). A stale layout that survives the return therefore never ends. That it survived is
inferred, because only the last 4 s of the trace were kept. A return of one I/O mode would have that effect.

That GETATTR now omits the size and the change attribute instead, so the stale holder still learns neither. Ending the layout after
a timeout was rejected, because Linux could still read through it. `TestLinuxCloseOmitsSizeAndChangeOnlyWithStaleLayout` fails
without the change. The hang itself was not reproduced with a kernel.

With the omission forced in every CLOSE, `TestTwoHostsShareFiles` passed on Linux 6.12, and `TestAppendFollowsOwnWriteWithoutLayoutCommit`
and `TestOwnChangeDoesNotHideWriteOfAnotherClient` passed on 6.1 and 6.12.
