# Review against the specifications

Model reviews, each by a reader who had not written the code. The first applied the rules from memory. The
second compared the code with the texts. Deliberate deviations are in
[docs/protocol-deviations.md](../docs/protocol-deviations.md).

## Coverage of the second review

The code was read at commit `8f77b5c`. Later changes have their own sections below.

| Text | Part read | Compared with |
|---|---|---|
| RFC 9737 | All of the final draft. The published text was not available. | `mds/layout`, `recovery/{intent,grant}.go`, `client/{recovery,report}.go` |
| RFC 8435 | Sections 2 to 15 | The same, `ds/fencing`, `client/{layout,layoutfetch,update}.go` |
| RFC 8881 | Each paragraph with MUST, SHOULD, REQUIRED or an error code in 2.10.6, 8.2 to 8.4, 9, 12.5, 12.7, 16.2.3, 20.3, 20.9 and the implemented operations of 18 | `mds/{nfsserver,session,openstate,layout}`, `nfs4client`, the client's opens and locks |
| RFC 1813 | READ, WRITE and COMMIT | `ds/{nfs_service,write_filter}.go` |
| raft 3.7.0 | `AsyncStorageWrites`, `Storage`, `ReportSnapshot`, `ForgetLeader`, `ApplyConfChange` | The Ready loop, transport, snapshots, admission and log of `metastore` |
| Pebble 2.1.7 | `DisableWAL`, `AsyncFlush`, `Close`, and the errors of each iterator | The databases of `metastore`, the scan of the object index |
| go-fuse 2.12.1 | `RawFileSystem` | All of `fusefs`, and the client's name operations |
| fsync(2) | From memory | The Raft log, the key file and `mirrorfs init` |
| The design's invariants | | `ds/mirrorcopy`, `mds/repair` with rebalancing, `mds/restore` |

It did not cover the XDR codecs, the attribute definitions and error tables of RFC 8881 (5 and 15.2), RFC 7862,
RFC 8276, the inside of `mds/namespace`, or the choice of a source in `mds/recovery`. It found no fault in
`ds/mirrorcopy`, the Raft transport, the Ready loop or the three NFSv3 procedures.

## Faults fixed after the second review

Each test failed without its fix. The one exception is marked.

| Fault | Rule | Test |
|---|---|---|
| **`rmdir` deleted a saved file** that another host had put in place of the directory. With `--name-cache`, the window was the cache's duration. The compound now verifies the type. | rmdir(2); 8881 §18.25.4 | `TestNameCacheShowsNewNamesAndClosedWrites/Rmdir*` |
| **Wrong pages could stay cached** after an append whose `O_APPEND` was set after the open. A goroutine read the offset from a request that go-fuse had reused. No other goroutine holds a request. | go-fuse | `TestInvalidationAfterAnAppendDoesNotReadTheRequest` |
| **An exclusive creation opened another user's file** without a permission check, if the verifiers were equal. | 8881 §18.16.4 | `TestOpenCreateModes` |
| An interrupted lock call kept its lock if the range overlapped one that its owner held. | fcntl(2) | `TestInterruptedLockLeavesTheEarlierLocks` |
| LOCKT before RECLAIM_COMPLETE reported the client's unreclaimed locks as free. | 8881 §8.4.2.1 | `TestLockTestWaitsForTheReclaimOfItsOwnClient` |
| EXCLUSIVE4 was accepted. | 8881 §18.16.3 | `TestOpenCreateModes` |
| The write verifier of the MDS did not change with a restart. | 8881 §18.32.3 | `TestWriteVerifierChangesOnlyWithARestart` |
| CREATE_SESSION lowered the backchannel's slot and operation counts. | 8881 §18.36.3 | `TestCallbacks` |
| LAYOUTGET refused a length of 0, and could exceed `loga_maxcount`. | 8881 §18.43.3 | `TestLayoutArguments` |
| A layout seqid of 0 and a reclaiming bulk return were accepted. | 8881 §18.44.3 | `TestLayoutArguments` |
| A refused reclaiming commit got BADLAYOUT, and undefined device notifications were granted. | 8881 §18.42.3, §18.40.3 | `TestLayoutArguments` |
| The last LAYOUTRETURN kept the current stateid. | 8881 §18.44.3 | `TestLayoutOperations` |
| A rebalance that was requested while the last one stopped never ran, and the command reported success. | | `TestRebalanceFollowsTheLatestRequest` |
| A restore kept the records of interrupted creations, which are client state. | 8881 §8.4.3 | `TestRestoreKeepsNoRecordOfAClient` |
| `mirrorfs init` synced neither the configuration nor the directories above the key. | fsync(2) | None. The syncs were checked with strace. |

With the protocol fixes, pynfs at minor version 2 passes 183 of 197 tests of `all` and 27 of 27 of `flex`, with the same
failures as before. The kernel tests of POSIX semantics, small files and the RFC 9737 exchange pass.

## Review of the servers' later changes

A third reader compared the servers' changes from `8f77b5c` to `93da5ba` with the design's invariants: replies that wait
for no commit, the commit queue and the inline log write, the name filter and the inode cache, preloading, forwarding and
the gateway, revoked writes, delayed locks, the data server's batching and cleaner, and the pacing of repairs. Directory
delegations and most of the restore were not read. Each test failed without its fix.

| Fault | Cause | Test |
|---|---|---|
| **A call above 16 KiB was never answered** if it was the first on a connection through a follower or a gateway. A client that repeats a WRITE after each reconnection would hang. | `rpc` tests for a closed transport by clearing its deadline, which a stream refused. | `TestLargeFirstCallIsAnswered` |
| A closed stream still delivered buffered calls, and its writer waited for a paused peer. | `Close` did not follow `net.Conn`. | `TestClosedStreamReturnsNoBufferedInput`, `TestCloseEndsAWriteThatWaitsForAPausedPeer` |
| While a data server was paused and not yet down, an MDS rollback of up to 200 ms was undetectable, not 10 ms. | Its unanswered report of the log position stopped the rotation. | `TestNewPositionReachesADataServerWithoutItsMonitor` |

Two suspicions were wrong. A second revocation cannot replace a mirror's baseline, because an exposed mirror is suspect
and joins no layout. Unthrottled copies cannot build up an unbounded debt, because each window limits it to a second.

From reading only: a forwarded connection that waits for admission can buffer 256 KiB on the leader, and only the
connection limits bound the sum. A restore prefers the object with the latest write, even if the backup marks it as
exposed to a revoked writer; it reports a conflict and keeps the other object as an orphan.

## Review of the client's later changes

Another reader examined the changes after `8f77b5c` in `client`, `fusefs`, `fusedevice`, `nfs4client`, `transfer`,
`mirrorio` and `mds/delegation`. It compared them with the design's invariants, the guarantees and the source of go-fuse's
`ProtocolServer`; RFC 8881, the kernel's side of FUSE and cp(1) were applied from memory. Each test failed without its fix.

| Fault | Test |
|---|---|
| **`cp -a` left wrong content** if two targets were linked and their sources no longer were. It also changed the targets' other names, as in a snapshot. | `TestArchiveCopySeparatesTargetsWhoseSourcesAreNoLongerLinked` |
| **`cp -a` of several sources into one tree linked to an overwritten target**, or removed a target to link it to itself. | `TestArchiveCopyDoesNotLinkToAnOverwrittenTarget`, `TestArchiveCopyMergesTwoNamesOfOneFileIntoOneTarget` |
| **A running client moved to a connection that the export rules refuse**, because NULL is answered there, and stayed on it. The cause can be one member's rules, or a lack of privileged ports. | `TestConnectionThatIsNotAdmittedIsNeverUsed` |
| A cached lookup succeeded after a chmod had forbidden it. | `TestChangeOfPermissionsEndsCachedLookups` |
| A canceled change resumed the directory cache before its reply, so a removed directory was still found. | `TestAbandonedChangeSuspendsCachedLookupsUntilItsReply` |
| A failed FUSE initialization left a dead mount. | `TestFailedInitializationLeavesNoMount` |

Reading found no fault in the hand-over of the FUSE reader, delayed closes, the prefetch at open, the repeated commit,
pacing, `Unlink`, `Rmdir`, or delegations across a failover, a pause or a clock step. No new test covers those, except
`TestLargestMessagesArriveWhole`. Two weaknesses remain, neither reproduced:

- An operation recalls its subjects one after another. A holder that renews them but receives no callback can delay
  a rename by 100 ms for each of its four.
- A restore between a refused, repeated commit and the next layout can lose those writes without an error.

## Review of the protocol changes after the first release

A further reader compared the changes from `035220a` to `a6b9b40` with the texts. It ran no protocol test and changed no code.

| Text | Part read | Compared with |
|---|---|---|
| RFC 8881 | 5.8.1.4, 8.4.2.1, 9.6, 12.5.3, 18.42.3, 18.43.3, 18.48.3, 18.51.3, 20.11, the creation rules of 18.16.4, and in 15.2 the errors of LAYOUTGET, LAYOUTCOMMIT, PUTFH, SETATTR and WRITE | `mds/{nfsserver,layout,layoutstate,session,openstate}`, `protocol/nfs4`, `nfs4client`, the client's opens, locks, layouts and recovery |
| RFC 8435 | 2.2, 2.2.1, 5.1, 5.2, 8.2.2, 8.2.3 | `mds/layout`, `client/{layout,report,writerelay}.go` |
| RFC 9737 | All of the final draft | The reclaim of layouts, undelivered grants, error reports |
| RFC 7862 | 11.2, 12.2.3, 15.1, 15.11, and the new constants in RFC 7863 | ALLOCATE and SEEK, from the client to the data server |
| RFC 1813 | 3.3.6, 3.3.7 | `protocol/nfs3` and the NFSv3 service of `ds` |

It found no mismatch that gives Linux or the Go client a wrong result, a loss or a hang. These deviations were missing from
the list, and are now in it:

- Under a byte limit, a write layout ignores `loga_offset` and can be shorter than `loga_minlength`. Linux always gets the
  whole file, and the Go client asks for one byte at offset 0. A third kind of client could get a layout without its range.
- A client that missed earlier grace periods gets a shorter one.
- An undelivered grant, and a report through a read-only export, cause no resilver.
- The Go client does not report `NFS3ERR_STALE`.
- A data server fails some writes of Linux with a count of 0, which the synthetic user selects.
- TEST_STATEID gives OLD_STATEID for a stale layout, and a recall of an unknown stateid probes a Linux host.
- The errors of ALLOCATE for other file types, that of SEEK for an undefined content type, and a private flag of OPEN.

One suspicion was wrong: that Linux repeats an exclusive creation with a new verifier, which the key of an interrupted
creation now includes. [Current kernels keep it](exactly-once-across-restart.md#the-create-of-a-linux-host-that-is-cut-off).

Not read: the RPC transport, the control protocol, the client's metadata cache, and its read, write and commit paths.

## Deliberate deviations from the libraries' contracts

| Contract | What the store does | Why it is safe |
|---|---|---|
| raft: an append is durable before its responses. | A change of only the commit index is not synced. | A restart learns the index again, and starts from at least the applied one. |
| raft: an apply precedes its responses. | They are delivered when the entries are queued. | A leader serves only after its first entry is in the database. |
| raft: `ApplyConfChange` follows a committed entry. | The leader removes and adds a restarted peer locally, to reset its progress. | The quorum in between is also a quorum of all three members. |
| Pebble: `DisableWAL` prohibits crash recovery. | It is set. | The Raft log is replayed from the flushed position. |

## Faults fixed after the first review

It covered `mds/{layout,filestate,fleet}`, and the main paths of `mds/{repair,metastore}`, `ds`, `objectstore`,
`client`, `nfs4client`, `mirrorio` and `fusefs`. Each test failed without its fix.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| **Saved data was lost.** A truncated a file, B saved data, and a restart lost A's reply. A's repeated truncate removed B's data. | SETATTR had no replay record. | It has one, in the batch of the change. So has an OPEN that truncates. | `TestInterruptedTruncateSparesLaterWrites` |
| **A reader got zeros that the file never held**, if a truncate's cut reached the mirror before the recall reached the reader. For a verified file the read counted as damage. | The data server filled a short object up to the size in the handle. That also disabled the Go client's own check of short reads. | If the object's minimum epoch is above the handle's, missing bytes give STALE. Reads through the MDS use the same rule. | `TestReaderThatMissesATruncateGetsNoZeros`, `TestCutBytesAreNeitherZerosNorDamageForAnOlderReader` |
| **A power loss soon after the first start could lose a whole store**, of a data server or of the MDS. | A store synced only the parents of directories that it had created itself. Its callers create them first. | A new store syncs all its ancestors (`internal/platform/durabledir`). | `TestStoreInAnUnsyncedDirectorySurvivesPowerLoss`, in both stores |
| A data server reported a log position up to a second older than the one it knew. | It reported the stored position. | It reports that of the latest probe. | `TestProbedHistoryIsReportedAtOnceAndPersistedInTheBackground` |
| A root Go client kept set-ID bits when it wrote for another user. | Batched commits carried root's credential. | Such files' commits go in a second batch, as the user nobody. | `TestNamespace/OnlyAnUnprivilegedWriteClearsSetIDBits` |
| A client whose packets to one data server were dropped waited for two 10 s timeouts. | The second connection had the full timeout again. | After a timeout, a connection must answer NULL within 2 s. One run stalled for 13.1 s. | `TestSilentServerFailsSoonerTheSecondTimeAndCanReturn` |

## Gaps examined in the first review

- **An MDS image from the last 200 ms is not recognized as old**, or from the last 1.2 s if every
  data server also crashes. A rename or a layout commit involves no data server, so closing the window
  would add a data server's sync to each commit. With three members, the other two know of every
  commit. A single member's directory must be restored only with the restore command. Since
  [narrowed to 10 ms](metadata-rollback.md).
- **A partition between the MDS and one data server** now has a test, for both directions and for
  each alone, with old readers, live writers and an MDS restart. It found no fault.
- **The first 10 s of the stall remain.** A NULL call waits behind the writes of its connection, so a
  shorter limit would take a busy disk for a lost path and move its files.
- **A creating OPEN whose reply is lost** opens the file of its first attempt. New tests cover mode 0444
  and the truncation of an existing file.
- **`space_used` counts holes** (RFC 8881 section 5.8.2.35), so `du` is too high for sparse files. Only the
  data servers know the number, and only after a verification. A stale low value would be worse: `tar -S`
  has skipped the data of files with no blocks.

## Weaknesses that remain

These come from reading. None was reproduced.

- Deletion records for a server that never returns are never removed: one key for each object that it held.
  Since fixed: they are discarded once it is dead, holds no mirror and has been down for an hour. If it returns, an
  orphan collection deletes its objects.
- On a file system without `O_DIRECT`, a data server that restarts after a failed sync can replay
  blocks that are only in the page cache. Their checksums fail once they are evicted.
- If a restart loses the reply to a commit that also returned the layout, the Go client writes the same
  bytes again. That is before its Sync returns, but it can overwrite another client's concurrent write
  to the same range. Locks and appends are not affected. Since [fixed](lost-commit-reply.md).
- The type check of `rmdir` and its REMOVE are two operations of one compound, so a replacement between them is still
  removed. `unlink` has no such check, and can remove an empty directory that has replaced the file. Since fixed: REMOVE
  keeps to the type that its compound has verified (`TestRemoveRequiresTheVerifiedType`). A saved filehandle as the
  condition was rejected, because an unlink would then be repeated whenever a rename replaces the file.
- When a lease expires, the client's locks are free before its fence is complete. In that interval, the next holder
  can read bytes that a late, unsaved write of the old holder then changes. Since reproduced and
  [fixed](revoked-writes.md#locks).
- A restore gives a changed or unverified file the length of its objects. A hole at its end is lost, and a truncate
  that reached no mirror is undone. The file is reported as updated. Since then, a hole that the backup knows
  [stays or is reported](restore.md).
- The seqid of a layout does not wrap: 2^32 operations on one layout without a return would make it invalid.
  TEST_STATEID ignores that seqid.
- Linux keeps the device of each earlier run of a data server until the unmount, because no deletion is announced.
