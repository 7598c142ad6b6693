# A restore reported a change of unchanged export rules

**Found by.** The independent test of the operator's tools.

**Symptom.** After an upgrade, the restore of an earlier backup said that the export rules and host certificates had changed after the backup. None had.

**Cause.** The upgrade gives the policy a version, and the restore compared only versions.

**Fix.** The restore still takes the newer version, but reports it only if a rule or a certificate differs.

**Test.** `TestRestorePolicyReportsOnlyDifferentContent`.
