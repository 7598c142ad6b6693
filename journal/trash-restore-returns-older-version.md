# `trash restore` silently returned an older version

**Found by.** The independent test of the operator's tools.

**Symptom.** A rerun removed its output directory and wrote it again. After `rm out/*`, `trash restore /out` returned the first run's files
with status 0. Release 573aadc returned the newest.

**Cause.** The restore selects the series that deleted the path, and skipped later deletions without counting them.

**Fix.** It prints their number. A file with a newer version is ambiguous, so it stays in the trash, and the error names both choices.

**Cost.** Such a file needs a second command.

**Tests.** `operator/trash-restore-returns-older-version` failed in 2 of 2 runs before the fix, and passed 3 of 3 with it.
