# A metadata restore revived removed rules and revoked certificates

**Found by.** Reading the manual, and then the independent test of the rights.

**Symptom.** After a restore, a host that `export remove` or `host revoke` had shut out read the store again.

**Cause.** Rules and certificates existed only in the metadata, so they returned to the state of the backup.

**Fix.** Each change gets a version, and the leader sends the whole policy to every data server, which keeps it in the file `access-policy`. The command succeeds once the
servers that are up have answered or timed out, and at least one has saved it. Others get it when they return. The restore adopts the newest copy if it is newer than the backup.

**Rejected.** Admitting no host until the operator confirms the rules. That breaks every script of the documented steps, and relies on a memory of the changes.
A printed reminder enforces nothing, so the original script no longer accepts one.

**Remains.** A change is lost if every server that has saved it is skipped, or if no MDS of this release has run since. Nothing that the restore can reach knows of it then
(`access/restore-with-skipped-server-readmits-host`, an expected failure).

**A miss, found by the independent test of the operator's tools.** An upgrade gave an empty policy no version, so the removal of the only rule was not saved
(`operator/restore-revives-rule-removed-before-upgrade`).

**Tests.** `access/metadata-restore-readmits-removed-host` and `access/metadata-restore-revives-revoked-certificate`. `access/export-options-apply-on-every-path` checks
each option through every interface, as a setting, after a change, a restart and a restore.

**Cost.** Two control procedures, one DS file and one record. Each change writes the whole policy on each server. It waits 5 s for a server that hangs, and reports an error
if no server is up, although it is in effect. Not measured.
