# A repair gave up data that an extra mirror had

- **Found by** an earlier review of the code.
- **Symptom:** with both regular mirrors lost or damaged, the repair stayed blocked, and the next truncate or expiry deleted the
  last copy.
- **Cause:** no rule of the repair saw the list of extra mirrors.
- **Fix:** a complete extra mirror becomes a regular one when no regular mirror is reachable, or when the fences find none intact.
  The usual repair then restores the count.
- **Cost:** an outage of all regular mirrors of a file with many readers now starts a repair at once.
- **Tests:** `TestExtraIsTheSourceWhenNoRegularMirrorIsLeft`, `TestTruncateKeepsTheOnlyReachableCopy`, and the simulation.

Not changed: when every complete mirror is lost, the blocks that a repair had already copied to a partial mirror give `EIO`. The
object does not record which of its blocks are current, so serving them could return stale bytes. That was [fixed later](salvage-omits-copied-blocks.md).
