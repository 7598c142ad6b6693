# The write-back in the simulation

## Problem

The simulation's clients were models that never repeated a write, so a million passing schedules said nothing about the
code that lost saved appends. Its MDS also had its own copies of the rules for recalls, returns, commits and closes.

## Design

A host drives the production `writeback.State`, with one byte for each block and records of two. The layout rules moved
to `layoutstate`. Package `repair` only dispatches `File.Plan`, so nothing moved from there. Still modeled, and so out of
reach: the calls of package `client` around the state, the registry's admission and receipts, the barrier for Linux
flushes, and the sums in `status`.

| `-workload` | Clients | Faults |
|---|---|---|
| 0 | Block models, half like Linux | All |
| 1 | Hosts | None, so any evidence is false |
| 2 | Hosts | Pauses, partitions, crashes, killed processes with a retry elsewhere, MDS crashes. Half have a 90 s lease. |
| 3 | Hosts | Those, and all faults of the data servers |

`history.go` checks each read of the file against the system calls: no late write, an append is whole, once and
overwrites nothing, data that was saved or read stays, and a connected host loses no write to another one. Three kinds of
*unsaved* data may vanish after a read:

- An overwrite that was read while it had reached only some mirrors. Preventing that needs a read of every mirror.
- Data of a file that was not yet verified, if a disk is then rolled back. Saved data is still checked.
- An append that the size came to cover while a mirror was unavailable. Every mirror may have acknowledged it, so it can
  be neither hidden nor removed. This one can also stay in part.

## Faults found

| Fault | Frequency | Fix |
|---|---|---|
| A repair never ended: its partial mirror was leaving, and the other target was outside the layout | 1 in 100,000 | Finish the partial mirror first |
| The size covered an append that only the source had. The source failed during the copy, and readers saw zeros or a part | 27 torn in 80,000 | Such a tail is a pending append |
| A write at a higher offset overtook an append, so a mirror's length covered an append that it lacked | 2 in 150,000 | It waits |
| After ENOSPC or a refused commit, discarded writes stayed beyond the size, and the next append overwrote a part | 3 in 250,000 | Recover the size before the next grant |
| A copy skipped a damaged block of a pending append but extended its target | 1 in 150,000 | Remove the append |
| A mirror made by a copy has no write count, so a rolled-back one outranked it, and a write saved without a receipt was lost | 1 in 200,000 | That is no comparison; wait for the third mirror |

A restart between the refusal and the next fence had the fourth fault too, until [a review](correctness-review.md) fixed it.
The fifth remained if the copy's reply was lost; see below. No schedule has reached either.

## An interrupted copy of a pending append

A mirror's length shows that it has a whole append only because the client orders its WRITEs. A copy keeps no such order:
it skips damaged blocks, and has several chunks in flight. So the fifth fault also followed a lost reply, a damage report
that reset the round before the reply, or, with no damage at all, the loss of the source during the copy. The simulation
cannot reach that last case, because its copies write in ascending order. `TestInterruptedCopyLeavesNoTornAppend` has all three.

`ApplyCopy` now removes a pending append if the copy failed, or left a different target that is as long as the append.
That takes no saved data. After the choice of a source, an append is pending only if a fenced mirror lacks it, so no client
has all its acknowledgments, and no grant is made before `ApplyCopy`. An open or a truncate already removed it in that state.

The first attempt removed every pending append *before* the copy. It was not kept: six promise tests failed, among them
`TestP4MirrorsAreIdenticalAfterRepair`, which expects the repaired content to be one mirror's, with its unsaved tail.
The simulation reported "fence cuts before the truncate is durable" in up to 4% of its schedules, probably because it learns
of a pending append only from a stored record.

## Limits that remain

The first two, and the exemptions for appends above, have since been [removed](uncommitted-tails.md).

**An MDS restart during such a copy.** No `ApplyCopy` runs, and the next round sees a pending append that every mirror's
length covers. A client may have all acknowledgments in that state, so it cannot be removed. The fix is a durable flag in
`PendingAppend`, set when the append stays pending at the choice of a source and cleared by a grant. An MDS that loads a
record with the flag removes the append. It changes the record's format, and is not built.

**An unsaved append that an unavailable mirror lacks.** The MDS sees the same state whether or not that mirror has the
append. If it has, the append may be saved, so the size must cover it (`TestFailedCopyKeepsAppendThatUnreachableMirrorMayHave`).

| Option | Verdict |
|---|---|
| Withhold the size until a second mirror has the tail | Saved data is invisible during the copy, and forever without a spare server. |
| Shrink the size to the new source's length | It cuts off an extending truncate, and appends saved since on a partial mirror. |
| Store the adopted range with each unfenced mirror. If its next fence finds it shorter, mark the range as damaged on it | Not built. Readers would get `EIO` instead of zeros or a part, and healing would restore the range while the source lives. It needs a record field, a new DS operation, and a rule for the first block, which saved data shares. |

**A read in flight on a replaced mirror.** That mirror is cut off from the MDS, so it can refuse neither the revoked
writer nor the reader. A lease on the data servers [was rejected](revoked-writes.md). The reader could confirm its layout
with the MDS after each READ, which adds a round trip to every read, stops reads during an MDS outage, and does not cover
Linux. Or the next grant could wait until every recalled reader has returned its layout or lost its lease, which lets one
dead reader stall writers for 90 s. Neither was built.

## Wrong guesses

- The first lost appends were the model's: it used a grant that arrived during a release, which the client ignores.
- A read that pairs an old size with data from after a truncate looks like a torn append, and is none.
- The state "blocked by revoked writes" was counted 82 times in 100,000 schedules, and the default 4,000 reached it by
  luck. A fault that orders its steps now gives 245 in 4,000.

## Results

`go test ./test/simulation -cpu 12 -run 'Random|Revoked|Hosts' -schedules 200000 -first-seed 1000001` runs a million
schedules in about 25 minutes of CPU time. At b6ab03c two failed: the last fault above, and a case of the third exemption
that the oracle missed because it looked at a disk that was already wiped. At 8b539aa none failed.

The million from `-first-seed 2000001` ran at 6875785 and at e344a17. In both runs, two schedules failed with "read data
stays": seeds 2078923 and 2156079 of workload 2. No other rule was violated.

Both have one cause. A read gets the size, and its READ is delayed, by 13 s and 2.5 s. Meanwhile the file is truncated,
and another host's append reaches every mirror without a commit. The old size covers that append, so the read returns it.
A later read gets the current size, and ends before it. Nothing is lost: at the failure, every mirror has the whole append.

## A size from before a truncate

The real client had that fault, and needed no delayed READ: it kept its cached size across a recall and a new layout, whereas
the model gets the size after the layout. `TestReadAfterTruncateReturnsNoUncommittedAppend` has a delivered and a lost
recall. Both cases failed without a fix, and also with only the first of its two parts. The oracle is unchanged.

- The DS answers `NFS3ERR_STALE` if a handle from before a truncating fence reads beyond that fence's length.
  `fencing.TruncateTable`, which the simulation shares, has a fixed size and lasts for one boot, like a handle. A collision
  costs a reader one new layout, and only if its object's minimum epoch has risen too. Writes do not use the table.
- The client repeats a read with a new size if the size has decreased meanwhile. A read handle already carries the size at
  its grant. A GETATTR with each read layout was rejected, because it can wait for writers and adds work to a restart.

The test also showed that `beginRead` did not record an EOF that its own revalidation caused, so the next poll could use a cached size.

What remains: the third attempt of a read is returned unchecked, so that truncates cannot starve it. Linux has only the first
part (not tested). A concurrent GETATTR reply from before the truncate that arrives after the new layout validates the old size again.

Both seeds pass, but that is weak evidence: a refusal changes the rest of a schedule, and 2156079 now diverges before its failure.
With `MayBeTruncated` disabled, both fail as before.
At 4b8c2e5, none of the million schedules from `-first-seed 2000001` failed (98 s with `-cpu 24`).
