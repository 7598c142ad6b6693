# Temporary files caused a purge of the trash

**Found by.** The independent test of the fixes to the operator's tools.

**Symptom.** A job that kept rewriting one file purged half of the trash on servers that were at most 65% full.

**Cause.** The threshold used the reported free space, which lags behind deletions.

**Fix.** The deletions of the last 6 s count as free. The first attempt reused the count for waiting writers, and failed 4 of 4 runs,
because that includes only full servers. The second failed 4 of 4 because a deleted file's size was read only for those.

**Cost.** Under steady deletions, the purge at 10% starts later. A waiting writer still causes one.

**Tests.** `operator/temporary-files-purge-trash` failed in 2 of 2 runs before the fix, and passed 3 of 3 with it.

**Undone.** The next independent test suppressed the purge with steady truncates, and a Linux writer then failed on a server full of trash:
`linux/temporary-files-suppress-trash-purge`. That is worse than a purge while the disk is briefly over 90% full. An exact count needs the
bytes of each unfinished deletion, and was not built. The first script is an intermittent failure.

**Fourth attempt, not kept.** The purge began only if the space stayed below 10% until 2 s after the deletions that were pending at first had finished.
The Linux script passed 3 of 3 runs, but the first still failed 1 of 3, with 10 purged files. Without the change it failed 2 of 2, with 24 and 45. Steady
deletions can keep a disk over 90% full for that long, and each second of delay exposes Linux writers to `ENOSPC`.

## The exact count

**Fix.** Before a purge, the collector sends a server its unfinished deletions with [`EstimateRelease`](trash-purged-for-shared-blocks.md). The server adds those whose pages it has yet
to remove, and returns the free space after all of them. Truncates do not count, so they suppress no purge.

**First attempt.** One estimate passed 74 of 74 runs of a build with more logging, but failed 1 of 1 beside 16 other scripts, with 10 purged files. That cause was not traced. Reading
gave two: a writer's request can be older than the end of the deletions that it waited for, and an estimate omits the deletions that begin during its call. The request is now compared with the
present free space, and a purge needs three consecutive estimates.

**Cost.** Up to three calls before each purge. **Test.** The first script purged 67 of 80 files on 4edff959.
With the fix it passed 23 of 23 runs, 18 of them six at a time.
