# A move dropped the intact mirror and kept the damaged one

- **Found by** the independent test of the data server.
- **Symptom:** after `move-mirror`, `verify` found damage on the mirror that had stayed.
- **Cause:** the copy read the leaving mirror, and equal digests say nothing about unread damage.
- **Fix:** the source is a mirror that stays, as it already was for a drain. The copy reads all of it, so its damage is found and
  healed while the leaving mirror still exists.
- **Rejected:** reading every mirror in every repair, which doubles the reads of a rebuild.
- **Cost:** none. With three mirrors, the second one that stays is not read, but the file then has two copies that were. A source
  on a slow disk is still avoided.
- **Tests:** `TestMoveReadsTheMirrorThatStays`. The script `ds/repair-keeps-unread-damage` failed 1 of 1 runs before, and passed 3
  of 3 after.
