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

## Awaiting review

| Test | Change | Reason |
|---|---|---|
| The repair order check of `bench nightly` (`TestLostDataServerIsRebuilt`) | A `copy_end` with an error, on an object that the data server reports as deleted, is not compared with its fence. | A deletion resets the write counters to 0, which the check took for a client write "with epoch 0". A copy that succeeds on a deleted object still fails the check, and so does a write that fails a copy. |
| The clean file check of `bench nightly --faults ds-kill` (the same test) | The lost server also explains the repair of a file if the kill and its declaration overlap the time from the file's creation to its first observed layout. | The MDS replaced the mirror of a new, unwritten file 36 ms after the kill. No client had used a layout that listed the lost server, so the check saw no cause. Files placed earlier or later are checked as before. |
| `TestPlantedClientBugsAreCaught/lost-write` | The planted bug drops all of a write but its last byte. The assertion is unchanged. | After a truncate, the dropped write also shortened the file. The size check correctly ended the run, but the test expects the content check. |
| `TestLargeFileUsesPNFSAndSurvivesMetadataServerRestart` | The restarted MDS is paused while the second half is written back. The assertions are unchanged. | Linux drops its layout when a reply reveals the restart, and cancels the writes in flight. The test forbids every write error, so it raced with the client's own background requests. See `test-load.md`. |
| Every test in `test/kernel` | A guest whose kernel panics before it connects to the test, or that has not connected after 90 s, is booted again, at most 3 boots in all. | An emulated 6.12 kernel died of an `int3` in its initcalls, and a 6.1 kernel spun on both CPUs for 8 minutes without any output. Nothing is mounted at that time. |
| `TestUnreadableDiskCausesNoReadError` | The kill accepts a server that has already stopped. A stop must still be for EIO. | The test allowed the stop, but then failed to kill the stopped server. |
| `TestEmptyOrOldDiskFormsNoQuorumWithALaggingMember` | It waits until the damaged member is catching up before the period in which no leader may appear. The assertions are unchanged. | It failed once under load, with the message lost. It assumed that the holder's report arrives within that fixed period. This is a suspected cause, not a reproduced one. |
