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
itself. With only that change the 80 writes took 1.8 and 2.8 s, and four writes of 8 MiB took 4.4 s.

**A recall overtook its LAYOUTGET reply.** Contention alone caused 1 to 3 repairs, with a report from a client that
held no intent. From the kernel source we inferred that Linux answers NOMATCHING_LAYOUT and then uses the layout.
Recalls now carry referring calls (RFC 8881 section 2.10.6.3), and the contention tests require an empty repair
history.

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

## Open fault

In both complete runs of the package, on a heavily loaded machine, one of the two-host tests with disjoint writers
hung: `disjoint_large_writes` on 4.1 in `fsync`, and `disjoint_small_writes` on 4.2. In the second, the MDS had no
intent and no pending work, the size was complete, one repair of 0 bytes had run, and neither guest sent anything
to the MDS for 17 s. The guest seems to wait inside the kernel. No stack was captured; a failed test now prints them.

## Restart stall

The MDS serves within milliseconds of its start, but a busy client waited over 3 s in 8 of 24 restarts, which is
Linux's delay after a refused reconnect. Through a follower the wait was 0.3 to 2.1 s. A listening socket that outlives the process
should remove the 3 s for one member; it is not built.

## The known traps

A name without a package is a test or subtest in `test/kernel`.

| | Trap | How it is closed | Test |
|---|---|---|---|
| 1 | A clean reclaim does not prove equal mirrors | The file stays unverified until digests agree; a lost lease is evidence | `client_closes`, `client_dies` |
| 2 | Nor does an empty LAYOUTRETURN | The same; LAYOUTERROR is evidence, on a lost session too | `TestErrorDuringOutageIsRepairedFromTheOtherMirror` |
| 3 | Persist before replying | Every compound waits for durability | promises `TestP1SyncWaitsForDurableLayoutCommit`, `TestP2ReplyAndRepairWaitForDurableEvidence` |
| 4 | LAYOUTCOMMIT with an old stateid, or none | Honored while the intent lasts; size and change attribute come from the mirrors. The mtime is not recovered | `commit_after_restart`, `fdatasync_then_client_death`, `flush_without_commit` |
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
| 15 | Concurrent writers | One holder at a time, or writes through the MDS | `overlapping_writers`, `disjoint_large_writes` |
| 16 | Truncate | Recall, then a durable cut that a fence applies once | `truncate_under_writer`, `Truncate` |
| 17 | Stale readers | Recall, and no newer attributes until the return | `reader_of_moved_mirror`, `paused_under_reader` |
| 18 | Repair source | Chosen among mirrors that were in every layout | `TestErrorDuringOutageIsRepairedFromTheOtherMirror` |
| 19 | Layouts that Linux discards | Recalled after the last CLOSE; referring calls | `discarded_layout`, session `TestCallbacks` |
| 20 | Replay | Reply cache, durable replay records and create verifiers | `namespace_changes_run_once` |
