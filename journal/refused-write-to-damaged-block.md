# A refused write to a damaged block blocks later repairs

**Open.** Found by the independent test of [the fixes beside shared damage](shared-damage-leaves-one-mirror.md), which did not cause it. No byte was wrong.

**Cause.** A write to part of a damaged block gives `EIO`, but a partial mirror has accepted it and keeps it as a written range.
Each later copy of the written ranges to a mirror with that damaged block fails.

| Script | Symptom |
|---|---|
| `ds/refused-write-blocks-file-after-restart` | After a restart of the complete mirror's server, the rollback check repeats that copy without end. Writes, and reads of the damaged block, wait. |
| `ds/refused-write-leaves-one-usable-mirror` | A replaced mirror is never completed. After the loss of the other server, writes to intact blocks give `EIO`. |

**No fix has been tried.** The copy could skip that range and leave the block damaged. It must first be shown that no later healing then restores the block without a saved write to it.
