# A transient read error destroyed intact blocks

- **Found by** the independent test of the data server.
- **Symptom:** after a lazy unmount of the last mirror's disk, 1,024 intact blocks gave `EIO` for good.
- **Cause:** one failed read counted as proof of damage, and the mark discarded the block's location and checksum.
- **Fix:** a failed read first checks that the disk is still attached. A block whose read fails is marked as *unreadable*: it
  counts as damaged, but keeps its location, its checksum and its space. Every access, and a task each minute, reads it again and
  rewrites it if it is intact. A truncate or a failed copy inside it, and an index rebuild, make the damage permanent, because its
  old content would be wrong.
- **Rejected:** marks in memory only, because a restart would forget known damage. Keeping the location in every mark, because a
  mark of outdated content must be final.
- **Cost:** store format 4, which reads format 3 unchanged. An unreadable block keeps its segment until it is repaired or its file
  is deleted.
- **Tests:** `TestUnreadableBlockIsDamagedOnlyWhileItsReadsFail`, `TestChangeInsideUnreadableBlockPreventsItsRestoration`. The
  script `ds/detached-disk-destroys-blocks` failed 1 of 1 runs before, and passed 1 of 1 after.
