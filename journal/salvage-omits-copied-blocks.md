# Blocks that a repair had copied were lost with its source

- **Found by** the review of the journal.
- **Symptom:** one mirror was lost, and the other while a repair copied it. Every read gave `EIO`, also of the blocks that the target had.
- **Cause:** a target can be a reused old object, and [nothing recorded](damage-loss-and-health.md#files-without-a-source) which blocks are current.
- **Fix:** the file's record marks a target that was new, has been in every grant since, and was copied only from complete mirrors. All its copied
  blocks are current. A copy writes whole blocks, so a block was copied if it has a byte other than zero where no client has written. The MDS serves
  those blocks once the file is lost. The copy itself stores no progress.
- **What remains:** holes and blocks of zeros cannot be told from blocks that were not copied, and give `EIO`. So do the blocks of a reused object.
  `TestCopiedZerosSurviveLossOfCompleteMirror` is an expected failure. A fix would store the progress of each copy, which changes a format, and was not tried.
- **Tests:** `TestCopiedBlocksSurviveLossOfCompleteMirror` was an expected failure, and passed 3 of 3 runs. `TestOnlyCurrentBlocksOfAnUnfinishedCopyAreSalvaged`
  has the rules of the mark.

The open case was later fixed in the [object header](current-prefix.md).
