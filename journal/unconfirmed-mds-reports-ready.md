# An MDS that served no client reported itself as ready

- **Found by** the independent test of the operator's tools.
- **Symptom:** while the MDS waited for its data servers, `/readyz` answered 200, `mds_active` was 1, and `wait` succeeded.
- **Cause:** all three checked only that the leader can commit.
- **Fix:** they also require the confirmation of the metadata.
- **Test:** `operator/unconfirmed-mds-reports-ready` failed 1 of 1 runs before, and passed 1 of 1 after.
