# Trailing zeros hid an old hard disk

**Found by.** The independent test of the data path.

**Symptom.** The rollback of a hybrid store's hard disk went unnoticed if the latest large write ended in a block of zeros, as a tar file does.

**Cause.** `checkLatestExtent` verified only the last block, and data beyond the end of a file reads as zeros.

**Fix.** It also verifies the last block that is not zeros. The [audit](link-replaces-page-list.md) finds the blocks that were lost before the upgrade.

**Cost.** One more read of a block at a start after a crash.

**Tests.** `ds/trailing-zeros-hide-old-hard-disk` fails on 4edff959.
