# Reviews of fault tests that changed after a failure

A fault test that is itself wrong must be replaced by one as strict, and someone who did not write
the change must check it. The first two changes below were made before the tests' first commits, so
they were judged from the journal, the documents and the final code.

| Test | Change | Was the old test wrong? | As strict? | Action |
|---|---|---|---|---|
| `TestPausedWriterResumed*` | A resumed writer need not get `ErrDataLost`. | Yes. If nobody changed the file, `docs/go-client.md` promises that the client rewrites its data. The old filehandles must still be refused, and the mirrors are compared before the writer can reach the MDS. | No. Two tests accepted either outcome, so a client that always discards its data passed. | They now require that Sync succeeds. The test with a second writer already required the error. |
| `TestFlockIsFreeOnSameHostWhenCloseReturns` | It holds `syscall.ForkLock`. | Yes. A forked child shares the open file, and so its flock, until its exec. That holds on a local disk too. | Yes. The non-blocking lock follows the close at once, with no retry and no sleep. | None. |
| `TestRebuildTakesSingleCopyFilesFirst` | It counts from the end of the server scan. | Yes. A file cannot be ordered before the scan has found it. | No. A scan that ended after the copies, or no file with a single copy, gave a count of 0. | It now requires files with a single copy, and at least 100 of the other 200 still uncopied at the end of the scan. The start time must come from an evidence event. The limit of 50 is unchanged. |
| `TestUnreadableDiskCausesNoReadError` | The server may stop. | Yes. A store whose index is unreadable must stop. | No. Nothing checked any more that the drained server deletes its objects, or why it stopped. | A stop must be for EIO. After a restart on a working disk, the object count must reach 0. |
| `TestWriterSurvivesLossOfBothOriginalMirrors` | The destroyed server is declared dead. | Only for SIGKILL. A restarted mirror can hide a rollback, so waiting for the complete mirror is correct there. | No. The SIGSTOP cases also lost their check that recovery needs no operator. | Only the SIGKILL cases declare the server dead. |
| `TestFailedLogWriteOrSyncStopsTheStore` | It waits for the next segment before it injects the failure. | Yes. The zero-filling of that segment could consume the single failure. | Yes. The assertions are unchanged, and the failure now always reaches the commit. | None. |

Each tightened test passes.

## Second review

Each change was judged from its commit.

| Test | Change | Was the old test wrong? | As strict? | Action |
|---|---|---|---|---|
| `TestTwoHostsShareFiles/*/disjoint_*` | After a traced write error, the evidence "mirrors differ" is accepted. | Yes. Linux reports no write that a recall cancels, so the mirrors can differ, and then they must be repaired. | Almost. Every byte of every mirror is still checked, and I/O through the MDS is now forbidden. But a failed write has the same tracepoint as a canceled one, the history keeps only 32 events, and events other than evidence always passed. | It now requires no error report, and an empty history without a canceled write. A cancellation still excuses any divergence in that file; only the content check covers that. |
| `TestLargeFileUsesPNFSAndSurvivesMetadataServerRestart` | The restarted MDS is paused while the second half is written back. | Probably. It forbade cancellations that are the client's own choice, but that cause is inferred and was not reproduced. | No. The assertions are the same, but large writes could no longer overlap the client's recovery. | A second file follows the old sequence. It must have the right bytes on every mirror, with no I/O through the MDS. |
| The repair order check of `bench nightly` | A failed copy on a deleted object is not compared with its fence. | Yes. A deletion resets the write counters. | Yes. It needs both the error and the deletion, and a new planted case shows that a copy that succeeds after a deletion is still reported. | None. |
| The clean file check of `--faults ds-kill` | The loss explains the repair of a file that was being placed during it. | Yes. The MDS can replace a mirror that no client has seen. | Nearly. It also excuses files that were placed on other servers in that interval, which the record cannot tell apart. A test checks both limits of the interval. | None. |
| `TestPlantedClientBugsAreCaught/lost-write` | The planted bug keeps the last byte of the write. | Yes. It planted two faults and expected the report of one. | Yes. The assertion is unchanged, and the fault is harder to see. | None. |
| Every test in `test/kernel` | A guest that panics or hangs before it connects is booted again. | Yes. No product code has run by then. | Yes. Nothing after the connection is repeated, and each failed boot is logged. | None. |
| `TestUnreadableDiskCausesNoReadError` | The kill accepts a stopped server. | Yes. It allowed the stop and then failed on it. | Yes. Only `ErrNotRunning` is accepted, and the stop must be for EIO. | None. |
| `TestEmptyOrOldDiskFormsNoQuorumWithALaggingMember` | It waits until the damaged member is catching up. | It assumed a delivery time, which nothing promises. The message of the one failure was lost. Repetition found that cause and [a fault of the product](metadata-log.md#a-caught-up-member-that-lost-its-vote), but never a wrong leader. | Yes. The whole period without a leader now follows the report, and the assertions are unchanged. | None. |

The two tightened tests passed once on NFS 4.2, with Linux 6.1 and 6.12.

## Third review

| Test | Change | Was the old test wrong? | As strict? | Action |
|---|---|---|---|---|
| Every test in `test/kernel` (commit `8f77b5c`) | A boot is repeated if QEMU exits with status 139 before the guest connects. That happened once in CI. | Yes. It blamed the product for a segmentation fault of the emulator. | Yes. The error arises only if the guest's first connection is never accepted, and that guest mounts nothing before it. A crash of the test program in the guest gives its own exit status, without the QEMU message; one with status 127 was seen to fail at once. A later crash of QEMU still fails the test. The limit of three boots is unchanged, and each failure is logged. | None. |

## Fourth review

| Test | Change | Was the old test wrong? | As strict? | Action |
|---|---|---|---|---|
| The checker on Linux mounts (commit `545591b`) | It calls `fsync` before each `close`. | No. `close` must mean saved, and the violations were real. | No. It changed the workload after a failure, so that no Linux `close` had anything left to save. The limit was documented, but the documented mount line still broke the requirement. | Rejected and reverted. The checker uses a plain `close` on the documented mount line, which [now has `sync`](linux-close.md). `TestCheckerPassesWithFsyncOnAsyncMounts` keeps the coverage of dirty pages. The reviewer wrote both, so they still need a review. |
| `TestHolderOfAStalledRecallGetsANewLayout` (commit `a3510c4`) | Its setup moved into `startStalledClient`. | No, and the change did not follow a failure: a second test needed the setup. | Yes. The requests, the read-write mode, the assertions, their order and the timeouts are the same. The session closes in a cleanup, still before the cluster stops. | None. |

## Fourth review

| Test | Change | Was the old test wrong? | As strict? | Action |
|---|---|---|---|---|
| `TestUnavailableFileIsRepairedFromEitherSkippedServer` | It waits until the second server is admitted. | Yes. `orphans list` skips an offline server, with a warning. Without the wait, 1 of 50 runs listed nothing, and a second list after the admission showed the object in all 50. No object was lost. | Stricter. The wait for deletions now follows the admission, so a wrong deletion of the orphan cannot escape it. | None. |
| `TestNewPositionReachesADataServerWithoutItsMonitor` | A paused server joins the rotation. | No. It lacked that case. | Stricter. The unreachable server, the assertion and the timeout are unchanged. It fails on the code before `b8fe2df`, and passed 30 of 30 runs after it. | None. |
| `TestCheckerPassesThroughMounts` (commit `4d14f63`) | The guests mount with `sync`, and the checker no longer calls `fsync` before `close`. | No. The documented mount options changed. | Yes. The previous case, with its options and its `fsync`, remains as `TestCheckerPassesWithFsyncOnAsyncMounts`. Both use the same faults and checks. Neither covers a `close` without `fsync` on a mount without `sync`, which is the documented limit. | None. |
| Every test in `test/kernel` (commit `6f6d537`) | Tracepoints are enabled before the guest connects, so a hang there repeats the boot. | Yes. Nothing is mounted by then. | Yes. The same tracepoints are enabled, and a script that fails still fails the test, because the guest then exits without a panic or a timeout. | None. |
| The repair check of `internal/testing/bench/history` (commit `aa6ea47`) | It has a `ClockTolerance`. | No. It assumed one clock, which a run on many machines lacks. | Yes at the default of 0, which every run on one machine uses; only `bench check-repairs` can set it. A tolerance excuses an overlap of a copy and a layout, or a fence before its report, of up to that length. The data servers' own order of fences, writes and copies uses no tolerance. A test checks both sides of the limit. | None. |
| `TestEveryMemberEnforcesAccessRules` (commit `ccedf60`) | The forwarded client uses the multiplexed protocol. | No. The protocol changed. | Yes. The three assertions are unchanged, and the accepted case shows that the refusals do not come from a protocol error. | None. |
| The simulation's oracle (commit `3e27bcf`) | It ignores a revoked write in the reply to a read that has already ended. | Yes. The client had timed out and discards that reply, so nobody saw the bytes. | Yes for every reply that a client receives, and for settled files. A live read could take the same path, which `docs/guarantees.md` now lists as a limit. | None. |

## Review of the changes from `035220a` to `8d7caba`

Renames, moved tests and added assertions are not listed.

| Test | Change | Was the old test wrong? | As strict? | Action |
|---|---|---|---|---|
| `TestWritersWithOppositePartitionsConverge`, no spare server | One partition ends before the other writer fails. | No. The ranges are disjoint, so repeating both writes was correct. Whole-file epochs cannot prove that, so after 20 s one writer now gets `ErrDataLost`. | No. Nothing covered two failing writers. | Added `TestLongOppositePartitionsLoseNoSavedData`. The error is a regression in availability, and [remains](correctness-review.md#what-remains). |
| `TestCloseSavesDataAfterAFailedWrite` | Replaced by a test of what other hosts read on default mounts. | No. | No. The new one allows writes after `close`, and needs no canceled write beside a second writer. | Added `TestCloseOnSyncMountSavesDataAfterAFailedWrite` for a killed server. A canceled write is required only of the scripted client. |
| The two Linux checker tests | One, with default options and a plain `close`. | No. | Stricter for default mounts. | None. |
| The checker's `append` case | Checked read by read, without the size at a write-only open. | No. | Stricter for reads, weaker for those sizes. | Restored the sizes for every log without a truncate. |
| The checker: short write, `ESTALE` from `fstat` | Accepted with an accepted `EIO`, or after an outage. | Yes. Linux returns a short count for an error after a part of the data, and `ESTALE` was accepted from the next call. | Yes. | None. |
| The checker: `mds_quiet`, partitions, eviction | No pause in the faults; a partition from data servers excuses no error; with a long lease, a crashed client is evicted. | The pause hid the renewal of grace. | Stricter, but with a lease above 15 s no crashed client's lease expires. | None. |
| The checker's `evidence` window | It starts at the file's grant. | Yes. A report can belong to an abandoned call. | Yes. A failure on that connection is still required. | None. |
| `TestQuotaStopsWriterThatNeverCommits` | `EIO` may precede `EDQUOT`. | No, but only `EIO` can make `close` fail. | Weaker for the first errno, stricter for the data. | None. The changelog names it. |
| `TestTimestampsIncreaseAcrossRestartWithEarlierClock` | It steps by 200 ms, not 1 h. | Yes. It required timestamps that stand still for an hour. | Yes, within the 1 s that is promised. | None. |
| The refusals of a damaged, old or missing index | They require a rebuild. | Superseded. | Yes. They require the exact content. | None. |
| `TestStatusNamesMemberThatOthersWaitFor` | One of the two members lags. | Yes. It required two complete members to wait. | Yes. | None. |
| `TestMaintenanceSuspendsRemirroringAcrossRestart` | It expects `degraded`. | Yes. It required `clean` with an offline mirror. | Stricter. | None. |
| The two tests of a restarted source; `TestNothingIsCopiedOrDroppedWithoutSource` | The writes lack receipts; surviving ranges are readable. | Superseded. | Yes. The waits are still required where they apply. | None. |
| The simulation's `checkFence` | A cut at a pending append is allowed. | Superseded. | Weaker: it trusts the server's own record, for the rest of the schedule. The data checks are unchanged. | Added `TestRemovalOfUnmirroredTailKeepsAcknowledgedWrite` for a wrong cut that the default schedules missed. |
| The simulation's `checkReclaimVerdict` | A closed file needs no evidence. | Yes. It had no open to reclaim. | Yes. The oracle must have seen the close. | None. |
| The simulation's host oracle | Three kinds of unsaved data [may vanish after a read](write-back-simulation.md). | Yes for the first two: nothing promises that unsaved data stays. No for the third, which can tear an append. | Yes for saved data. The third also skips the check against later truncates. | None. The third is a listed limit: hiding that tail could lose an acknowledged write. |
| `TestRevokedWritersKeepInvariants` | It gained an ordered fault. | Yes. It reached its required state by chance. | Stricter. | None. |
| The checker's `mds_restart_one_down` (`2370e29`) | It waits until the peer has caught up. | Yes. An excluded peer cannot prove that the restarted disk is current, so the promise about old disks requires the wait. | No. The second kill can no longer fall into the election after the first. A peer that never catches up still fails the run. | Accepted. Why seed 9011's exclusion outlasted 3 s was not established. |
| The benchmark's repair check | A report or an interrupted create excuses no repair. | Yes. | Stricter. | None. |
| `writelog`, `contention_test.go`, `fusefs/file_test.go` | Removed with their code. | No. | Yes. The convergence test moved with all its seeds. | None. |

## Review of the changes after `8d7caba`

Renames, new parameters and added assertions are not listed.

| Test | Change | Was the old test wrong? | As strict? | Action |
|---|---|---|---|---|
| `TestThreeMemberClusterServesCommandsAfterLeaderIsKilled` | It waits without the `wait` command. | Yes. It required success with a member down, against the promise about health. | Yes. The condition is the same, `status` and `cat` still run, and `TestWaitFailsWhileAMemberIsDown` covers the command. | None. |
| `TestUnfinishedReturnHoldsBackWritersAndTruncatesWithoutEvidence` | A verification precedes the reserved grant. | Yes. The immediate grant let an append overwrite discarded bytes. | Yes. The other writer and the truncate must still wait. | None. |
| The benchmark's copy check (`6cba3f6`) | A fence that shortens a mirror can replace the copy. | Yes. An unsaved append may be removed. | Yes. It applies only to injected appends, the overwritten half of the files still needs a copy, and all mirrors must end equal. | None. |
| `TestAbandonedChangeSuspendsCachedLookupsUntilItsReply` | Another client observes the change before the lookup. | It required more than is promised. A canceled call may take effect at any later time, so no caller can tell the difference. | Weaker by that. It gained the case that can be observed. | None. |
| `TestRandomCallsMatchLocalFileSystem` | It runs beside no other test. | Probably. The local reference failed, and the cause is inferred. | The seeds and checks are the same, with less load. | None. |
| The simulation's `recordRecoveredSize` (`8b539aa`) | It finds unmirrored writes in the oracle, not on the source's disk. | Yes. That disk can be wiped. | Wider for unsaved writes that another mirror received. Confirmed writes are now excluded. | None. |
| `TestScatteredDeletionsFreeSpaceInFullStore` | It deletes in one batch. | Yes. A busy store may keep 5% dead blocks, which the threshold ignored. | No. The cleaner no longer ran between deletions. | Added `TestGradualDeletionsFreeSpaceInFullStore`, with the threshold that follows from 5%. |
| `TestPowerLossAtEverySyncKeepsConfirmedWrites` | It continues until a segment is recycled. | Yes. It reached that state by chance. | Stricter. | None. |
| `TestBusyStoreCleansDenseSegmentsOnlyWhenAlmostFull` | It has the thresholds of the new policy. | Superseded. | Yes. | None. |
| The checker's pause of the MDS; the listing test | No lease may expire; no sleep precedes the `stat`. | No. | Stricter. | None. |
| The checker's write mutants | They run longer. | They were detected by chance. | Yes for the product. The default run of 20 s can miss those faults. | None. |
| The client's `loseReplyTo` | It matches the XID of the triggering request. | Yes. `TestInterruptedTruncateSparesLaterWrites` failed once on a busy machine. In 4 of 150 repetitions the reply to a route query was lost instead, which lets the truncate follow the other write. None of those failed. | Stricter: the request has now always been answered. | None. A second review agrees. A header that is split across two reads would not match, which small replies on loopback avoid. |
| `TestQueuedChangeWaitsForOneMarkOnly` | Removed with that bound. | Superseded. A change that passed a mark gave a wrong result. | No. Nothing bounds the wait behind a Linux writer that never pauses and never closes. | Accepted, because it costs time and no data. |
| The checker's size lookup beside an NFS mount | It uses the Go client. | Yes. It used a guest's path on the host. | Yes for the server. Linux promises no current `lstat`. | None. |
| The disconnected clients of `bench nightly` | They refuse forwarders. | Yes. They had stayed connected. | Yes. No check changed. | None. |
| The RPC tests | A timeout closes the transport, and the memory tests use event loops. | No. | Yes. Data servers use that transport. | None. |
| The data server's `requireContent` (`4b8c2e5`) | It reads with the highest epoch. | Superseded. A handle from before a truncate is now refused. | Yes for the content, and the refusal is asserted. The helper no longer shows that an old read handle passes a fence without a truncate. | None. |
| The simulation's reader (`4b8c2e5`) | It returns its layout when a read is refused as stale. | No. It follows the product's new rule. | Yes. The oracle is unchanged, and the new case must occur. | None. |

## Review of the changes after `9503875`

Each was judged from the diff of all tests. Renames, new parameters and added assertions are not listed.

| Test | Change | Was the old test wrong? | As strict? | Action |
|---|---|---|---|---|
| `TestNextGrantDecidesTheFateOfUnsavedWrites` | The size decides whether a written prefix is repeated. | Superseded. The MDS may now remove that prefix. | Yes. Both inputs are asserted. | None. |
| The simulation's host oracle | No exemption for an append that was read. | Yes. It hid torn appends. | Stricter. | None. |
| The simulation's `checkFence` | It allows a truncate at or beyond the size, or beyond the source's length. | Superseded. | Weaker for that check: it no longer needs a pending append. Saved data is still checked against the oracle, and three new mutants of the tail rules must fail. | None. |
| `TestLongOppositePartitionsLoseNoSavedData` | The partitions stay, and no error is accepted. | Yes. It accepted an error for a connected client. | Stricter. | None. |
| `TestReadDuringManyTruncatesReturnsNoUncommittedAppend`, `TestWriteHonorsAppendModeOfItsCall` | The first was rewritten; the second has 20 records instead of 1,000. | The first passed without its fix. | Stricter; and weaker only for a rare race. Neither change followed a failure. | None. |
| `TestRevokedWritesEnterNoCompositeUntilAccepted`, lagging clock; not announced | The lag begins before the revocation instead of after it. | No. A clock that stops loses time after the revocation. | No. The product had lost that case too. | Restored as "a clock that had stopped", and [fixed](reads-and-clocks.md#the-time-of-a-revocation). |
| The rolling restarts of `test/observe`; not announced | Each waits for `ok-to-stop` first. | No. The documented procedure changed. | Yes for that procedure. The checker still restarts nodes without a wait. | None. |
| `TestEstimateUsesEveryKnownRate` | It expects the higher estimate. | Yes. The lower one was untrue. | Yes. | None. |
| `TestOutageKeepsLastStatus` | The bound of the history has its own test. | No. | Yes. | None. |
| `TestMountReconnectsFromPrivilegedPort` | It sends requests until a socket exists. | Yes. An idle mount need not have one. | Yes. The port is asserted as before, and `mkdir` keeps its limit. | None. |
| `TestImmediateWriteNeverWaitsForASaturatedDisk` | A small write is refused only beside a full queue of small writes. | Superseded. | Yes. Both queues are covered, in zero simulated time. | None. |
| Every test in `test/kernel` (`fafa943`) | A guest connects to itself before it reports. | Probably. The cause of the panic is inferred. | Yes. Nothing is mounted by then. | None. |
| `interruptFlush` (`b86cfe4`) | A canceled WRITE also starts the second fault. | Yes. Nothing promises that a WRITE ends before the recall. | Yes. A failed WRITE and the content are still required. | None. |
| `TestOneDiskStopsAloneAndHostNameSelectsAllDisks` (`6e5d691`) | Its `ok-to-stop` may wait for a minute. | Yes. A refusal is right while a member lags. | Yes. The verdict is still required. | None. |
| The simulation's dead client | Its old lease ends even if it never registers again. | Yes. In seed 10705471 of `-workload 3 -lose-source`, a client died after its last work, so its layout was recalled forever. A real lease expires. | No check changed. | Written by this review. [Another](#second-review-of-20cc262) agrees. |
| The checker (`abae9d8`) | New calls, test cases and one fault, so old seeds run differently. In a third of the `names` cases, one actor only looks up. | No. It lacked those promises. | Yes. No check is relaxed, and each actor makes more calls. | None. |
| The NFSv3 codec samples, `TestPerClientGrace`, three mutants | They follow deleted, renamed or moved code. | No. | Yes. | None. |

## Second review of `20cc262`

The old model was wrong, and the new one is as strict. Seed 10705471 of `-workload 3 -lose-source` was replayed both ways.

- Without the change it fails only "activity ends". The three mirrors are equal and verified from 17.1 s on, but client 6,
  which died at 10.365 s, is never released. `session.Manager.Tick` releases such a client.
- With it, that client is released at 100.365 s, one lease period later, and the same data is read.
- No check, timeout or random draw changed. The release names the old key, so it does nothing once the client has registered again.
- The 90 s lease is within the 120 s of a liveness stage, so a wait for such a client's lease would pass. That was already so
  for a client that registers again, which releases its old state sooner.

## Review of `46f7fdf` and `3504692`

Both are accepted. They let `fstat` and `close` return `ESTALE` in the checker's `names` test case. This review read
the code, and did not replay seed 11311.

- The old checker was wrong. `docs/guarantees.md` says that an expired lease ends the opens, and that another client's
  deletion then destroys the file. It names only reads, but `fstat` and `close` of a destroyed file have the same cause.
- The error is still a violation unless `mayHaveLostLease` holds. The result of `open` itself and the other test cases are judged as before.
- The condition is slightly wider than the guarantee. As for the published file, the checker requires an outage, and
  proves neither that the lease expired nor that this file was deleted. A wrong `ESTALE` for a linked file would
  therefore pass during an outage. A lost name is still subject to `CheckNameCalls`.
- A create whose `fstat` fails is recorded without a reply, although its `open` succeeded, so the model may omit it.

A stricter check would require that the order of the name calls removes the file's last link before the error.

## Review of `eaabd05`, `4328268`, `1c7adfd` and `810631d`

These were judged from their diffs. The authors' measurements were not repeated.

| Test | Change | Was the old test wrong? | As strict? | Action |
|---|---|---|---|---|
| `BenchmarkRebuild` (`eaabd05`) | It reads the status after the stop, without a wait. | Superseded. That wait now includes offline mirrors. | Yes. `writeFiles` waits for verification, and the repair count and `verify` remain. | None. |
| `TestStoreMatchesModelAcrossCrashes` (`4328268`) | The store's clock bounds the write time. | Yes. It compared two different clocks. | Yes. It adds an upper bound, and a new test ties that clock to real time without a tolerance. | None. |
| `TestOnlyMirrorWithUnwitnessedWritesWaits` (`1c7adfd`) | A commit without receipts causes the unwitnessed writes. | Yes. Its setup required an unsafe commit to be accepted. | Yes. Its other assertions remain, and three tests require the refusal. Without `markUnwitnessed` in `RecordUnconfirmedReceipt`, `TestCompositeOfRestartedMirrorWaitsForCompleteMirror` still fails (tried). | None. |
| `TestScatteredDeletionsFreeSpaceInFullStore` (`810631d`) | New objects and index growth must exceed 11/12 of the deletions. New objects alone must exceed 1/2 instead of 3/4. | Yes, as a test of the cleaner. The index's size depends on the timing of a compaction. | Stricter for the cleaner, but **weaker for usable space**: an index that always took 40% of the freed space would now pass. | Accepted for the cleaner. Open: restore 3/4, measured after compactions have ended and a checkpoint has followed. |

## Review of `f4d7acb`

This was judged from the diff and the documentation, without reading the client.

The simulation's "no revoked write" now skips a Go client's read if its read layout has ended with its lease. **That is weaker, not as strict.**
The exemption is narrow: the checks of saved data, of the settled file and of Linux readers remain. But it does not model the confirmation.
It reads the server's record of the lease, which a client cannot see, and assumes that the client discards the reply. If the client lost
that rule, the simulation would pass, and by the author's account no other test covers the case.

Accepted only as a known gap. Open: a test with the real client, an expired lease and a revoked write on a removed mirror, and a mutation for it.
Seed 30679001 still fails for a Linux reader. That is a wrong result under default settings, which the new entry under "Limits" does not fix.

## Checks that had been weakened

| Check | Was the old one wrong? | Action |
|---|---|---|
| The oracle skips a Go client's unconfirmable read. | Yes, but nothing tested the real client. | [Tested](refused-commit-reservation.md#reads-after-the-readers-lease-has-expired), with a mutant. |
| The checker accepts `ESTALE` after any outage, and with `--faults external` every lease error. | No. | `ESTALE` needs a step that has lasted half a lease. An external fault needs half of the shortest timeout, and shorter steps get all lock checks again. It still does not prove that the file was deleted. |
| `mds_restart_one_down` waits for a lagging peer. | Yes. [No safe rule](waits-for-a-second-copy.md) can serve then. | The wait stays, and `mds/lagging-peer-blocks-two-members` is an expected failure. |
| `mds_quiet` limited a series of restarts to two rounds. | No. | It had already been removed. |
| `TestQueuedChangeWaitsForOneMarkOnly` was removed. | Yes. It required that a truncate passes a mark, after which the marked host's write-back undoes that truncate. | Not restored. |
| `checkFence` allows a cut that no truncate has recorded. | Yes. The removal of an uncommitted tail is such a cut. | The permission lasted for the rest of the schedule. It now ends when no mirror awaits that cut. |
| `TestReadsDoNotHideSlowParallelDisk` allowed a minute instead of three writes. | It depended on the machine's load. | Three writes again, in simulated time. It passed 100 of 100 runs, and failed 3 of 3 without the isolated measurement. |

With these rules, both random tests of `test/checker` passed 10 of 10 runs and `TestCheckerPassesThroughMounts` 20 of 20, at a load
average near 100. The simulation passed its default schedules and 20,000 further ones.

## Changes since 573aadc

Each was reviewed independently of the change and the fix.

| Test | Change | Verdict |
|---|---|---|
| `TestCreatingOpenSucceedsAfterLeaseLossAndDeletion` | Another cause of the second request | As strict; coverage shows the same branch. |
| Both self-copy tests, the forwarder's access test, `TestPausedWriterResumed*`, the checker's lease errors, the simulation's fences | Expect the fixed behavior | Stricter |
| `TestRecoveryTellsTornTailFromDamage`, `TestRestoreKeepsDataOfFileThatLeftTheTrashAfterBackup`, `TestSeriesOfDeletionsEndsAtAPause` | Expect the fixed behavior | As strict |
| `TestReadsDoNotHideSlowParallelDisk`, `checkShortage` | New, and then loosened | Judged too loose, and tightened again. Now as strict. |
| `TestInterruptedLinuxFlushLetsCurrentWriterFinish` | Linux writes through the MDS | As strict for its property. It no longer covers a write-back under a layout. |
| `writeConcurrently` | A contended file may go through the MDS | **Looser**, as the design requires. Nothing shows that its pattern of a late fallback can match, or that the file returns to direct I/O. |
| `TestGroupsAfterTheSixteenthGrantAndDenyAccess` | Only for a Linux client | **Narrower.** No test has the opposite answer that other clients now get. |
| `TestWaitDurableWithoutBatchesWritesNoEntry` | Failed once under load with one more entry, probably that of an exclusion | A retry was judged looser. It now allows one entry for each exclusion, as that review proposed. |
| `linux/unmarked-flush-undoes-saved-write` | Reports the [hang of a close](linux-fallback-hang.md) as a known issue | As strict for lost and stale data. The exception needs that hang's stack and no pending call. |

The final form of `TestWaitDurableWithoutBatchesWritesNoEntry` was reviewed by reading. The old test was wrong, because an exclusion proposes a barrier entry.
Without an exclusion the new one is as strict. Its bound also counts returns and exclusions from before the loop, so it is about twice the exact one, and far below the 100 entries of a regression.

## Changes since ae3ff52

The independent tests of each group of fixes read its changes to existing tests. Those not listed were judged as strict as before.

| Test | Verdict | State |
|---|---|---|
| The simulation accepts unconfirmed mirrors for the operator | **Looser**: it hides a wait with intact disks, in 7 of 4,000 schedules | `TestIntactDisksNeedNoOperator` is the strict form, as an expected failure. |
| Six tests gained a server or changed their order, and the confirmation tests need more servers | **Narrower**: a change now needs two failure domains | `mds/unplanned-outage-blocks-directory-reads` is an expected failure. |
| `TestWorkingFilesStayInTheTrash` | **Narrower**: outputs beside an older, growing log are now held back on purpose | Unchanged |
| `TestRecalledLinuxFlushIsRestartedBeforeItIsRefused` | **Narrower**: it lost the return with unfinished bytes | Restored |
| The restore's test of damaged objects | It replaces the comparison of blocks, so no test made that find a difference. | `TestComparisonFindsDifferentBlocksAndHoles` does, and fails without either of the two checks. |
| `linux/late-write-back-outlasts-mark` | It no longer checked the size. | Restored |
| The checker's trash rule after a full server | It accepted any later purge. | Narrowed, and not reviewed again |
| `writeConcurrently`, `TestGroupsAfterTheSixteenthGrantAndDenyAccess` | See the table above. | The first now forbids every late fallback, and the second covers other clients. Not reviewed again |

## Changes with the exact log and sequence witnesses

Their author lists them for review.

| Test | Change | Reason |
|---|---|---|
| The simulation | Its operator acts only after the loss of a disk, as at 573aadc. Every run has a witness. | [That is now true](unconfirmed-intact-disks.md) of the servers. `TestLostSequenceWitnessesKeepInvariants` keeps unconfirmed runs. |
| `TestTruncateReachesAMirrorThatWasOffline`, `TestWriteOfRevokedWriterStaysWithinQuota` | Each also runs with its original two servers, after `maintenance`. | Stricter |
| `TestHoleIsReadableWithoutDataServers` | The creating client reads too. | Stricter. It and three other tests made a change with no data server online, which [no safe rule allows](change-without-log-witness.md#what-is-possible). Their assertions are unchanged, and all mirrors are still down. |
| The checker's `mds_restart_one_down` | Every second run no longer waits for a lagging peer, and excludes faults of data servers. | It restores that case. |
| `runOutage` in `test/kernel` | Four data servers instead of three | It needs a flush without the MDS and one server, which three servers no longer acknowledge. |
| `TestLinuxFlushNeedsOnlyOneOfTwoWitnesses`, `TestOldDiskOverwritesNoSyncedWriteInSmallCluster` | The first is replaced. The second keeps the MDS with two servers, and pauses it with three. | The same rule |
| `TestOnlyEnoughLogWitnessesConfirmMetadata`, `TestServerInMaintenanceStopsBeingAWitnessOnlyOnceItKnows` | Three members have no weaker rule, and both domains can be in maintenance. | New rules |
| `TestSequenceWitnessesAreReachableSuccessorsInDistinctDomains` | It expects no witness in the server's own domain. | [Such a witness lost data](old-host-confirms-its-own-disk.md). |
| `TestRetransmissionBackoffCausesNoTimeout` | Real sockets instead of a simulated clock | The fix reads the kernel's timer. |

`operator/upgrade-under-load` deadlocked in 7 of 9 runs on a busy machine. The child that was to restart the next member flushed its
parent's FUSE descriptors, and so waited for a leader. With the writers in their own process, it passed 6 of 6.
An independent review found it as strict.

Other reviews found two tests weaker than their first forms. `client/nested-shared-locks-stall-behind-writer` allows 120 s instead of 45, and
still fails without its fix. The marker of `linux/concurrent-writers-exceed-quota` accepts any excess.

## Changes since ca1c134a

An independent review read every removed line of the tests, and ran the doubtful cases again in their old form.

| Test | Verdict | State |
|---|---|---|
| `TestOnlyEnoughLogWitnessesConfirmMetadata` lost eight rows. | Six hid a defect: while no server had the full role, the first start after an upgrade did not await those in maintenance. | Fixed and restored. The other two now wait for a missing server, where ca1c134a served. |
| A joining third domain, both domains in maintenance, a READ across a damaged block | **Narrower**, although all still held | Restored |
| `TestEveryQuorumIntersectsEveryConfirmation` | Its successor, the simulation in `quorum`, declares no server dead. | An exhaustive test of one retirement covers that, but no random series of deaths. |
| `TestTwoMembersKeepCommittingWhileTheWitnessesFailInTurn`, `TestFailoverNeedsNoConfirmationByMostDataServers` | **Weaker**: two members need half of the witnesses. | [No safe rule keeps them](absent-member.md). |
| `TestLinuxFlushNeedsTheMDSOrTwoWitnesses`, and the kernel tests and scripts that flushed without the MDS | **Weaker**: such a flush now waits. | The changelog states it. |
| Scripts that depend on the access mode, two cases of `TestOtherHostReadsWhatCloseHasWritten`, the checker's direct hosts, the pipeline | **Narrower**: none uses `O_WRONLY` under a layout without `sync`. | `linux-sync` excludes that, and relayed hosts run the old form. |
| `TestFormerPartialMirrorsAreRankedByDataBlockCount` | The ranking was a guess. Two differing former partial mirrors that ca1c134a wrote now restore as `lost`. | A test requires that. |
| Three scripts with an MDS of 573aadc or 035220a | Their guards were deleted with the support of those programs. | Not restored |
| `operator/update-changes-snapshot-mode` | **Narrower**: its ACL no longer fails to copy. | Unchanged |
| `client/untraced-overwrite-is-misplaced` accepts `EINTR` after `O_TRUNC`. | Weaker than its first form | A listed limit |
| `TestSizeRefreshDelaysOnlyFilesThatAnExitCanLeaveDirty` | One delay was added, and a guard replaced another. | `TestRewriteWaitsForKilledLinuxWrite` covers the guard. |
| Three kernel tests and seven scripts set the write-back interval to 0. | Wrong: the flusher could then write the pages that they needed dirty. | They set an hour. |

To find tests that depend on timing, the test process was stopped for 1.3 s at random times. Of the new scenarios, operations and FUSE tests, only
`TestServerWithSlowLinkIsAvoidedUntilItRecovers` failed: its traffic caused one sample of the link, and one late probe discarded it.
With a stop every 15 s it failed 2 of 4 runs, and 0 of 4 once it kept writing.
