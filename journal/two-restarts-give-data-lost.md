# A commit that was repeated after two restarts gave `ErrDataLost`

- **Found by** the checker (seed 11407), and reproduced by the independent check of client histories.
- **Symptom:** `Close` failed on a connected client although its append was in the file.
- **Cause:** the registry confirmed the receipts of the current and the previous run only.
- **Fix:** the design in [write-back.md](write-back.md). The server record keeps 16 earlier runs, each with the lowest boot
  sequence of its successors, and a restore clears them. The simulation has the same rule. `model/rollback_witness.pml` has one
  power loss, so it does not cover this.
- **Cost:** up to 256 bytes in each server record. The error remains possible after 18 restarts of one server between a write and
  the reply to its commit.
- **Tests:** `TestReceiptOfEarlierRunIsConfirmedUpToTheLowestLaterBootSequence`. The script `history/two-restarts-give-data-lost`
  failed 1 of 1 runs before, and passed 3 of 3 after.
