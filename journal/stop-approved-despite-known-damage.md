# `wait` and `ok-to-stop` ignored damage that a data server knew

- **Found by** the independent test of the operator's tools.
- **Symptom:** both succeeded, and without the approved server 945 of 3,692 damaged files were unreadable.
- **Cause:** a probe lists 64 damaged objects and no total, so the repair queue was empty between two batches.
- **Fix:** a probe also carries a counter that grows with each detection. The MDS pages through the whole list whenever it
  changes, and once in each term. Until then the server counts as a pending repair, and `ok-to-stop` does not rely on it.
- **Cost:** one more control call. Damage is still unknown to the MDS for up to one probe interval, 200 ms.
- **Tests:** `TestAllDamagedObjectsAreListed`. The script `operator/stop-approved-despite-known-damage` failed 1 of 1 runs before,
  and passed 3 of 3 after.
