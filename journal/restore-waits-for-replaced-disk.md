# A restore promised a repair from a replaced disk

**Found by.** The second independent test of the operator's tools.

**Symptom.** Deleted files were reported as `unavailable`, although no server was skipped.

**Cause.** Every unreachable store was expected back.

**Fix.** A store that is dead, or whose name another one has, stays a candidate but makes the file `lost`. `--skip-server`
also accepts a host.

**Tests.** `operator/restore-waits-for-replaced-disk` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
