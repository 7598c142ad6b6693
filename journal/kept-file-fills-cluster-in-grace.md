# A dead host's deleted file caused ENOSPC during grace

- **Found by** the independent test of [expired opens](expired-lease-loses-deleted-file.md), which caused it.
- **Symptom:** after an MDS restart, a write to a cluster without files gave `ENOSPC`, and the trash was purged.
- **Cause:** the new leader learned of the deleted file's space only at the end of grace.
- **Fix:** it counts that space at its start. Writers wait for it, and it counts as free for the trash's threshold of 10%.
- **Cost:** the writer waits until grace ends, because another client may still reclaim an open of that file. Until then a server can fill up
  before its trash is purged. That was not tested with a Linux writer.
- **Test:** `operator/kept-file-fills-cluster-in-grace` failed 1 of 1 runs before, and passed 2 of 2 after.
