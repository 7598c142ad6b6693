# Parts of a store's recovery state were not durable

- **Found by** an earlier review of the code.
- **Symptom:** not reproduced on real disks. A power loss could bring the rollback marker back, so the store counted as old twice.
  A restart forgot which segments had damage to check. Without `O_DIRECT`, it could replay cached blocks whose sync had failed.
- **Cause:** the marker was removed without a directory sync, the list of segments was only in memory, and a failed sync leaves
  clean pages in the cache.
- **Fix:** the removal is synced. An empty file `SEGMENT.damaged` exists until that segment is checked. Where `O_DIRECT` is
  refused, a direct open first drops the file's clean pages.
- **Cost:** on such a file system, the scrub and the cleaner evict cached data.
- **Tests:** `TestRecoveryTellsTornTailFromDamage` covers the marker, and `TestCheckOfDamagedSegmentSurvivesRestart` the list.
  `TestDirectOpenDropsCachedPagesIfDirectIOIsRefused` fails without the eviction. No test combines that with a failed sync.
