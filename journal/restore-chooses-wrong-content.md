# A restore could adopt a revoked writer's bytes or undo a truncate

**Found by.** The review against the specifications, and the independent test of the operator's procedures, both by reading.

**Cause.** The choice of a source ignored that the backup marked a mirror as exposed to a revoked writer. It ranked a mirror
that a copy had filled, and that has no write count, below a stale one. It also discarded a truncate that the backup recorded
as pending on every mirror.

**Fix.** An exposed mirror ranks last until a later grant has written it, and is reported as a conflict if it is the only
one. An object ranks by the latest write of all identical objects. A pending truncate stays pending if the objects are
exactly the listed ones, identical, and without a later write.

**No fix.** A truncate or a trailing hole from after the backup that reached no data server exists only in the lost metadata,
like a rename. So does a revocation after the backup: its mirror differs, the file is reported as a conflict, and both
contents are kept.

**Tests.** Three cases in `internal/mds/restore/reconcile_test.go`, and `TestRestoreKeepsTruncateThatHadReachedNoMirror` on
real processes. `TestReadOfLostFileFails` shows that a `lost` file gives `EIO`, where the manual said that reads wait.
`operator/restore-shares-failure-domain` covers the scan of failure domains after a restore.

Of two damaged objects with one content, only one stayed a mirror, so its blocks could not be healed. Both stay now, which only a
unit test shows.
