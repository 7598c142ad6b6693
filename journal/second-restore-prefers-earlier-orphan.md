# A second restore preferred an orphan of the first

**Found by.** The independent test of the operator's tools.

**Symptom.** A skipped server's object became an orphan. After the next backup the file was emptied and written again. The next restore gave it the orphan's content.

**Cause.** Any object with the backup's verified content counted as complete. Earlier orphans were excluded only as new content.

**Fix.** An object that the backup does not list, and that precedes the file's latest restore or truncate, takes no part in the reconciliation.

**Cost.** If all mirrors are gone, an identical orphan no longer replaces them: the file is `lost`, and the orphan must be extracted.

**Tests.** `operator/second-restore-prefers-earlier-orphan` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it. `TestOrphanOfAnEarlierRestoreIsNeitherSourceNorMirror`.
