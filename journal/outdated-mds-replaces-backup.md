# An outdated MDS replaced a good backup

**Found by.** The second independent test of the operator's tools.

**Symptom.** An MDS with an old disk waited for its data servers, and meanwhile served the scheduled backup.

**Cause.** Only NFS waited for the confirmation of the metadata.

**Fix.** A backup is refused until the data servers have confirmed the metadata, and for metadata that knows none.

**Cost.** No backup is possible while a restarted MDS reaches too few data servers.

**Tests.** `operator/outdated-mds-replaces-backup` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
