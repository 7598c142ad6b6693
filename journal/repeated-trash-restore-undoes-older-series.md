# A second restore from the trash undid an older deletion

**Found by** the third independent test of the operator's tools.

**Symptom.** A restore held back a file and recommended `--all`. That command exited with 0, left the file in the trash, and restored
an earlier, deliberate `rm -r` of the same path.

**Cause.** The first run had taken the directory's newest entry, so an older one selected the series.

**Fix.** A restored directory records the ID and the deletion time of its entry, and older entries of its path no longer select the series.
Once a series is restored completely, a further restore still takes the previous one.

**Rejected.** Always taking the latest series below an existing path would select the temporary files of a rerun in place of the `rm -r`.

**Test.** `access/repeated-trash-restore-undoes-older-series` failed 1 run of 1 before the fix, and passed 1 of 1 with it.

The first version took every entry whose directory no longer existed for part of that directory's deletion. The independent test of the fix
showed that this selected old, deliberate deletions: `access/trash-restore-selects-series-before-earlier-restore` and
`access/trash-restore-selects-series-of-rotated-directory` failed 2 runs of 2, and now pass 1 of 1.
