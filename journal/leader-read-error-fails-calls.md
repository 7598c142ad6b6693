# A bad sector on the leader gave applications `EIO`

- **Found by** the independent test of the metadata server.
- **Symptom:** 144 of 200 saved files could not be opened, with three members and no failover.
- **Cause:** only corruption and background errors stopped the metadata store. A failed read went to its caller.
- **Fix:** a read that the disk fails stops the store, and its caller gets the error of a lost leadership, so the client repeats
  the call at the next leader.
- **Cost:** a single member now stops for a bad sector, as it did for a wrong checksum, and needs a restore.
- **Tests:** `TestFailedDatabaseReadStopsTheStore`. The script `mds/leader-read-error-fails-calls` failed 1 of 1 runs before, and
  passed 1 of 1 after.
