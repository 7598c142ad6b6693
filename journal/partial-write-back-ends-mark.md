# A partial write-back ended a mark

- **Found by** the independent test of the [range check](linux-mark-outlasted.md#a-write-to-other-pages), and by its design.
- **Symptom:** without the periodic write-back, a host saved one of two dirty pages, or pages on both sides of one. The remaining page later undid another host's saved write.
- **Cause:** the writes of a grant were one span, and any overlap of two spans counted as the whole write-back.

## Fix

After the return of an interrupted grant, Linux repeats every write that not all mirrors have saved. The timer cannot end the mark before later writes cover these:

| Evidence | Later writes must cover |
|---|---|
| The ranges whose latest WRITE a mirror has refused, or holds without a COMMIT | All of them |
| The LAYOUTRETURN shows that one mirror has saved n bytes more than another | n distinct bytes of that mirror's written ranges |

A data server keeps 64 ranges of each kind for a grant. Beyond that it drops unsaved ranges and merges written ones, which both leave the decision to the timer.
A second interruption adds to the evidence of the first, and a grant without writes no longer erases it. Writes through the MDS follow the same rules.

**Cost:** up to 2 KiB in the reply to a flush query, and about as much memory for a grant. Other hosts wait for up to 10 minutes if the host never repeats a write
and keeps the file open, as after an `O_DIRECT` write that returns 0 on 6.1.

## Failed attempts

- The first version began to track only after a query had shown a failed mirror. The script with two pages failed its one complete run.
  We infer that the resumed server had answered, or that the next LAYOUTGET had come first. Tracking now starts in the LAYOUTRETURN.
- The second had no byte count. It passed 3 of 3 runs on 6.12, and failed on 6.1, whose trace showed both pages as stable WRITEs.

## Tests

| Script in `linux/` | Before | After |
|---|---|---|
| `late-write-back-follows-surrounding-writes` | Failed 1 of 1 | Passed 6 of 6 over the three versions, two on 6.1 |
| `late-write-back-follows-partial-write-back` | Failed 1 of 1 | Passed 3 of 3, two on 6.1 |

`dirty_range_test.go` and `TestUnsavedRangesEndAtACommitOrAStableWrite` cover the rules. `linux/truncate-waits-after-data-server-pause` still waited for 80 s, so its repeated flush left no false evidence.

## What remains

No server knows the offset of a page that was never sent, and a restart loses the ranges. With raised `vm.dirty_*` settings, the timer can then end the mark too early.
`linux/late-write-back-follows-restart` failed its one run. Durable ranges were not built: they would need a sync before each unstable WRITE's reply, and still miss unsent pages.
The only exact source is the [write delegation](linux-mark-outlasted.md#failed-attempt-a-write-delegation), which failed.
