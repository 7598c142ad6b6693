# A refused write to a damaged block blocked later repairs

**Found by** the independent test of [the fixes beside shared damage](shared-damage-leaves-one-mirror.md), which did not cause it. No byte was wrong.

**Cause.** A write to part of a damaged block gives `EIO`, but a partial mirror has accepted it and keeps it as a written range.
Each later copy of the written ranges to a mirror with that damaged block fails.

| Script | Symptom |
|---|---|
| `ds/refused-write-blocks-file-after-restart` | After a restart of the complete mirror's server, the rollback check repeats that copy without end. Writes, and reads of the damaged block, wait. |
| `ds/refused-write-leaves-one-usable-mirror` | A replaced mirror is never completed. After the loss of the other server, writes to intact blocks give `EIO`. |

**Fix.** That copy skips a damaged block of the target that a range covers only in part, and writes all other bytes. The block gives `EIO` before and after.
The refused write has already made its damage permanent, so an unreadable block cannot return without the skipped bytes. Healing takes the block only from a complete mirror,
which has them if they were saved.

**Tests.** Both scripts failed in 2 of 2 runs before, and passed 12 of 12 after, while their processes were stopped at random for up to 2 s.

**Cost.** None was found. The simulation writes only whole blocks, so it does not reach this case.
