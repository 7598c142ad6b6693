# A second restore from the trash undid an older deletion

**Found by** the third independent test of the operator's tools.

**Symptom.** A restore held back a file and recommended `--all`. That command exited with 0, left the file in the trash, and restored
an earlier, deliberate `rm -r` of the same path.

**Cause.** The first run had taken the directory's newest entry, so an older one selected the series.

**Fix.** An entry whose [recorded ancestor](trash-restore-exposes-file-of-renamed-parent.md) at that path no longer exists counts as part of
that directory's deletion. Once a series is restored completely, a further restore still takes the previous one.

**Rejected.** Always taking the latest series below an existing path would select the temporary files of a rerun in place of the `rm -r`.

**Test.** `access/repeated-trash-restore-undoes-older-series` failed 1 run of 1 before the fix, and passed 1 of 1 with it.
