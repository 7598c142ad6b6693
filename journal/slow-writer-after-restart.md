# A slow or cut-off writer lost unsaved writes that conflicted with nothing

Both were open issues of the previous release, from the project's own tests.

| Symptom | Cause | Fix |
|---|---|---|
| Under overload, appends got `EIO` through a failure of a data server and an MDS restart. | After a restart, a writer had a fixed 3 s to ask for its reserved grant, because the MDS [did not know](slow-client-loses-writes.md#what-remains) which files had unsaved writes. | The client says so in its reclaim. Its messages then extend the reservation as they do without a restart. |
| A cut-off client got `ErrDataLost` after [another had only opened its file](second-cutoff-discards-overwrite.md#an-open-without-a-write), and both had lost their leases. | The first writer's ranges were kept, but only in memory, and only for its former key. | They are stored with the file, and apply to any key. |

**Tests.** `TestWriterSurvivesLateRequestAfterRestart`, with a scripted client, and two cases of `TestCutOffWriterKeepsOverwriteAfterOpenerLosesItsLease` failed before the fixes. The latter
replaces a test that required the error. The overload of `history/server-loss-in-restart-discards-writes` was not reproduced, with either program on two loaded cores, so it is not shown that the 3 s were its only cause.

**What remains.** The overwrites still fail if an MDS restart interrupts the opener's grant, because the next term does not know how many writes its commits covered.

**Cost.** After a restart, a slow client with unsaved writes delays the other writers of those files by up to 25 s instead of 3 s. A bit of the reclaiming OPEN has a new meaning, and a file's record can hold a second absent writer.

**Failed attempt.** The statement was first a RECLAIM_LAYOUT with epoch 0, which failed `TestWiresharkDecodesEveryPacket`. An MDS of the fourth release would refuse a private bit, so it uses a hint that is ignored.

## The overload, reproduced

With the script bound to two cores beside 16 busy loops, 109, 1,501 and 1,145 of its 6,000 writers failed. A debug build showed that every expired reservation had the 3 s of a writer without unsaved writes.

**Cause.** The client's statement was only in memory, and a file without an intent leaves the memory at once. That is every file whose writer was between two grants at the restart.

**Fix.** The statement is stored with the reservation. `TestWriterBetweenGrantsSurvivesLateRequestAfterRestart` failed before.
`TestReservationTimeoutStartsAfterGraceOfItsWriter` now expects 5 s instead of 3 s, because the MDS remembers that its writer has unsaved writes.

**Result.** In three runs under that load, 1, 0 and 1 writers failed, with calls of up to 46 s. Both runs with a failure had timeouts that had used up the 20 s by which messages extend them.
That is the [limit for a stalled client](slow-client-loses-writes.md#what-remains), which keeps one that cannot receive from blocking a file. The second also had 11 expiries after 3 s, so its cause is not certain:
a commit ends the statement, although it may cover only some of the writes.

That second cause [has since been fixed](saved-writer-blocks-file.md). The script then passed 8 of 8 runs under that load, with calls of up to 37 s. But it also passed 4 of 4 with the earlier servers,
so the gain is not shown. The limit of 20 s remains. Raising it was rejected, because a client that never asks for its reserved grant would block the file for as long.

## A client with a backlog

The limit was reached at will by running the writers' process for 10 or 30 ms in every 0.5 s, for a minute after the restart. Hundreds of the 6,000 writers failed in 2 of 2 runs.
A debug build showed thousands of recalls and reservations that had used up the 20 s, of a client that was answering, and was handing over other files all the time.

**Cause.** Each file had its own 20 s, but the client works through all of them with the same slots.

**Fix.** The limit starts again whenever that client returns a layout or takes a reserved grant of any file, at least 5 s late. A client that cannot receive does neither.
One that is prompt with its other files still loses a stuck one after 25 s, which answers the objection to a higher limit.

**Tests.** `TestLateHandoversOfOtherFilesExtendRecallTimeout` fails without it. Under the same pauses no writer failed in 2 of 2 runs, with calls of up to 75 s.

**Cost.** Other writers wait for as long as such a client keeps handing over files late.

**What remains.** A client that is silent for 5 s, or that hands over no file for 20 s, still counts as cut off.
