# A refused write to a damaged block blocks later repairs

**Open.** Found by the independent test of [the fixes beside shared damage](shared-damage-leaves-one-mirror.md), which did not cause it. No byte was wrong.

**Cause.** A write to part of a damaged block gives `EIO`, but a partial mirror has accepted it and keeps it as a written range.
Each later copy of the written ranges to a mirror with that damaged block fails.

| Script | Symptom |
|---|---|
| `ds/refused-write-blocks-file-after-restart` | After a restart of the complete mirror's server, the rollback check repeats that copy without end. Writes, and reads of the damaged block, wait. |
| `ds/refused-write-leaves-one-usable-mirror` | A replaced mirror is never completed. After the loss of the other server, writes to intact blocks give `EIO`. |

**A failed attempt** (e2191d70). The copy skipped a damaged block of the target that a range covers only in part. Both scripts then passed 12 of 12 runs.
The independent test of that fix lost a saved append: a skipped range in the last block did not extend the target, which then counted as complete. Healing cut the block to that
length, and the append read as zeros on all mirrors. The fix was undone.

Another attempt must extend the target, or skip only ranges within its length. The simulation writes only whole blocks, so it reaches neither case.
