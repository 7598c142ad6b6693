# A restore made a shortened file neither readable nor an orphan

**Found by.** The independent test of the operator's procedures.

**Symptom.** A file was shortened after the backup, and its servers were skipped in the restore. When they returned with
intact objects, reads gave `EIO` and no orphan was listed.

**Cause.** A candidate that was shorter than the backup's length was marked lost, and a lost mirror stays in its record.

**Fix.** A shorter candidate is adopted, and the file gets its length and a new mtime, as from a reachable server. A
candidate that cannot be trusted, because it is empty or its disk was rolled back, is released as an orphan, and a new, lost
mirror takes its place. Every object is therefore a mirror or an orphan.

**Tests.** `operator/restore-loses-shortened-file` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
`internal/mds/recovery/candidate_test.go` has both cases.
