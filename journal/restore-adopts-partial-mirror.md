# A restore adopted a partial mirror

**Found by.** The independent test of the operator's tools.

**Symptom.** After the backup, a data server was down while files grew. A client wrote during its repair, and the metadata was then lost.
One restore in three gave a file zeros in place of saved data, and made its two complete objects orphans. If the write was to the start
of the file, the unfinished object was shorter and always won as an applied truncate. With the other servers skipped, it was adopted too.

**Cause.** The restore trusted every mirror that was complete at the backup. A partial mirror has the last write of the complete ones,
and the order of a map decided the tie.

**Fix.** A data server already stores the ranges that clients write to a partial mirror, and `FindDifferences` reveals whether there
are any, so no format or protocol changes. If a file's objects differ, or only one exists, the restore asks for them. An object that has
become partial since the backup is a source only with evidence that its repair ended (`restore/partial.go`). Without a source the file is
`lost` or `unavailable`, and its objects are orphans. Remaining ties are decided by data blocks, identical objects and the serial.

**Rejected by reading.** A majority does not decide between two mirrors. Accepting a sole object without holes would adopt a prefix of the file.

**Cost.** The ranges outlast the repair. A repaired mirror that is the only survivor therefore becomes an orphan, as a replacement on
another server always did. A truncate that only such a mirror has applied is undone, and reported as a conflict. One more call is made
for each object in question.

**Limits, by reading.** If every mirror of a layout has been partial since the backup, the number of data blocks decides [first](restore-prefers-stale-to-repaired-mirrors.md), which unsaved
writes can distort. A copy in place that no client wrote to leaves no ranges. Such an object loses to every mirror with later writes,
but is adopted if the restore reaches no other.

**The same mistake elsewhere.** The MDS gave an `unavailable` file the partial mirror of the first skipped server that returned. It now asks for the
ranges with the fence of each candidate, and releases such an object as an orphan. `operator/unavailable-file-adopts-partial-mirror` failed in
3 of 3 runs without that, and passed 6 of 6 with it. Its first version failed with the fix too: a `cat` that starts while the file is
still unavailable [read only as many bytes](unavailable-file-has-size-of-backup.md) as the backup recorded. The script now waits for the repair.

**Tests.** `operator/restore-adopts-partial-mirror` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it. `partial_test.go` has
each rule, and `TestSourceDoesNotDependOnObjectOrder` the tie.
