# A block that is damaged on every mirror left the file with one usable mirror

**Found by** the independent test of the repair's fixes. No byte was wrong.

**Cause.** A copy from a damaged source never makes its target complete. Blocks are taken only from complete mirrors, and a layout lists no lost or replaced one.

| Script | Symptom | Fix |
|---|---|---|
| `ds/shared-damage-leaves-one-usable-mirror` | A server missed a write, and returned. Damage to another block of the remaining mirror gave `EIO`. | A replaced mirror with damage is now completed by the partial mirror's writes, like one without. If it has restarted, a copy must first give it the source's digest. |
| `ds/shared-damage-blocks-writer-after-revert` | A disk was reverted, and there was no spare server. Writes to intact blocks waited. | After its copy, the lost mirror joins the layout as a partial one. |

Both scripts failed before, and passed 10 of 10 runs after. `TestLostMirrorBesideDamagedSourceJoinsTheLayout` also covers an object that was partial before.

**Failed attempt.** The overlay alone changed nothing, because a mirror that was offline at the choice of a source counts as a possible old disk.

**Rejected.** Publishing every target of a finished copy. A new object has zeros in place of the damaged block, and an old disk an earlier version. Equal digests do not suffice
either: an unreadable block keeps its old checksum, and could return after a write that it has missed. The overlay replaces such a block.

**Cost.** A writer waits once for that overlay, which reads the whole damaged mirror.

## What remains

A new or lost mirror of such a file stays incomplete, so it heals no block (`ds/new-mirror-of-damaged-file-heals-no-block`). The healing copy would take its holes for zeros.
The target would have to mark the skipped blocks as damaged, which needs their list in the copy's protocol, and must spare a partial mirror's written ranges. That was not built.
By the code, writers also wait if only a replaced mirror is left beside the source. Making it partial would give up the block that a returning partial mirror could still heal with it.
