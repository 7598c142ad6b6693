# A short cutoff discarded accepted writes

The review of the journal and the manual found three cases.

## A writer without a layout had only 3 s (fixed)

A writer that ignores a recall keeps its writes for `recall-timeout`, 5 s. One that had obeyed it, and had returned its layout
with unsaved writes, kept the next grant for only 3 s. It now has the longer of the two. The 3 s remain where the MDS does not
know of unsaved writes, as after its restart, because every idle writer would otherwise delay the others for longer.

Cost: a writer that dies between its return and its next request delays the others by 5 s instead of 3 s.
`TestWriterWithUnsavedWritesKeepsNextGrantForRecallTimeout` failed 2 of 2 runs without the change. Its first version failed
for the wrong reason: it sent the statistics of Linux, which ask for no grant.

## A `recall-timeout` under 3 s gave errors (fixed)

A client needs up to 2.5 s to leave a [silent forwarder](silent-forwarder.md) or follower, in which its recall is lost. A Go
client with a forwarded connection now has at least 3 s. The MDS knows that from the connection itself.

A heartbeat from each idle writer would cost 2 calls a second and still fail below 1 s. A minimum for all clients would
override the operator's setting where it does no harm. Cost: a dead client behind a forwarder delays others by up to 3 s.
`TestWriterBehindSilentFollowerSurvivesShortRecallTimeout` got `ErrDataLost` in 3 of 3 runs before the change.
Both tests passed 14 of 14 runs afterwards.

## The inferred causes of three checker failures

Each [inferred](write-back.md) mechanism has a test: `TestWriterThatAnswersRecallKeepsNextGrantAfterRecallTimeout` for seed 9374,
`TestReservationTimeoutStartsAfterGraceOfItsWriter` for 11333, and the test of the silent follower above for 11416. Each seed passed one run with 30 clients for 60 s.
That load is smaller than the original, and a seed does not fix the timing, so the causes remain inferred.

## Writes that conflict with nothing (partly fixed)

After a longer cutoff, another client's write discarded the unsaved overwrites, even if the ranges were disjoint. Grant epochs cover
whole files, so neither the MDS nor the client knew the other writer's ranges.

After a recall timeout, the file's record now keeps up to 16 ranges that later commits cover. The returning client names the range of its
overwrites in LAYOUTGET, and gets a consecutive grant if none overlaps it. The client's rules are unchanged. Any grant whose commits may
not cover its writes ends the record: one to Linux, or one that is revoked or interrupted.

Cost: 8 bytes in each file's record, and up to 276 more after such a revocation. `TestCutOffWriterKeepsOverwriteThatConflictsWithNothing` was
the expected failure, and passed 4 of 4 runs, now also with a restart and with conflicts. The simulation resumed 59 writers in 20,000 schedules.

**Linux writers and extensions** were added later. Linux overwrites without a commit, so it seemed that data servers would have to keep the
byte ranges of each epoch. But a Linux host writes a contended file through the MDS. Such a file now counts as contended while the absent writer has it open, and the MDS
records each range before its write. Unsaved writes that extend the file stand too, unless another client has written beyond the old size.

Cost: that Linux host writes more slowly. `TestCutOffWriterKeepsOverwriteAfterLinuxWriter` was the expected failure, and passed 3 of 3 runs, now also
with conflicts. `TestLinuxHostGetsNoWriteLayoutBesideAbsentWriter` covers the layout. With extensions, the simulation's tests of hosts and
revoked writers passed with `-schedules 40000 -first-seed 70000001`.

**An expired lease** now starts the record too. The client returns with a new key, but needs no identity: the record holds the revoked grant's epoch, and any holder whose range
overlaps no later write is told that no other writer followed that epoch. A client with an older grant still sees a conflict. That costs 8 more bytes in the record, which a dead writer leaves behind.
`TestOverwriteOfOtherBytesSurvivesLeaseExpiry` failed before, and passes. `TestExpiredWriterDoesNotOverwriteLaterExpiredWriter` covers the older grant.

**A 17th range** ended the record. The two closest ranges are now merged, which still covers every write. No bounded record is exact for any number of ranges, so
an overwrite in a merged gap is discarded. `TestCutOffWriterKeepsOverwriteBesideManyRanges` failed before, and passes. Expected failure: `TestUnsavedOverwriteFailsBetweenManyRanges`.

**An interrupted other writer** ended it too, even when the recall for the returning client was the interruption. A writer that returns its layout repeats its writes under the
next grant, whose commits cover them, so the record now ends only if that reservation is canceled. The interruption counts as an extension, because the size can grow before those commits.
`TestCutOffWriterKeepsOverwriteBesideInterruptedWriter` failed before, and passes. Neither change has a cost. With both, the simulation's tests of hosts and revoked writers passed
with `-schedules 20000 -first-seed 90000001`.

If the other writer is [revoked as well](second-cutoff-discards-overwrite.md), with uncommitted writes, the MDS does not learn which bytes it has written. In one execution every mirror has acknowledged its write of the same bytes, which then stands. In
another it wrote other bytes. The MDS has received the same messages in both, so only data servers that keep each grant's byte ranges could tell. That was not built.
Expected failure: `TestUnsavedOverwriteFailsAfterSecondCutOffWriter`.

**A Linux writer after the lease** now writes through the MDS for as long as the [expired open](expired-lease-loses-deleted-file.md) lasts, unless the file was truncated.
Cost: for up to an hour, Linux hosts write more slowly to the files that a dead Go or FUSE client was writing. `TestOverwriteSurvivesLeaseExpiryAndLinuxWriter` replaces the expected failure.
With a paused FUSE mount, a 6.1 guest and a 6.12 guest each overwrote other bytes and added 16 MiB, and the mount's later write succeeded, in one run each.

A client that [misses its grace period](missed-grace-discards-overwrite.md) leaves no expired open, and has its own fix.
