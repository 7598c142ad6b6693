# An unmounted disk was recreated below its mount point

- **Found by** the independent test of the data server.
- **Symptom:** after a lazy unmount during a checkpoint, a new empty store appeared on the root file system.
- **Cause:** the missing files counted as index damage, and the second run of the process created its directory.
- **Fix:** every attempt after the first opens only the store with the same ID, and creates nothing before it has read that ID.
- **Cost:** none.
- **Tests:** `TestExpectedStoreIsNeverCreated`. The script `ds/unmounted-disk-is-recreated` failed 1 of 1 runs before, and passed
  1 of 1 after.
- **A race in the script:** it once saw no checkpoint under load. It started the copy before its inotify watch, and a watch that was
  delayed by 15 s gave the same message. The copy now follows the watch, and passes with that delay. The failed run kept no logs, so
  its cause is not proved.
