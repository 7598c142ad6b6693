# An indirect write ran once for each mirror

- **Found by** the independent attempt to break [indirect layouts](linux-indirect-layouts.md). A delayed second copy undid another host's overwrite and truncate, which had followed a read of the first.
- **Wrong guess:** that two runs are harmless because Linux waits for both. Other hosts do not wait.
- **Fix:** the MDS counts the copies of each offset and content by mirror, and runs only one that exceeds the runs so far. Running only the first
  mirror's copy would lose a write that reached that mirror before the fence. A restart forgets the counts.
- **Tests:** `TestMirroredIndirectWriteRunsOnce`, and `linux/indirect-write-runs-twice`, which passed 3 of 3 runs.
