# An MDS crash during an upgrade stops the cluster (partly open)

**Found by.** The independent test of the operator's tools, from both released versions.

**Symptom.** The manual installed the package everywhere first. After a crash, the MDS started as the new program, listed every data server as offline, and
logged `PROC_UNAVAIL`. `ok-to-stop` refused the next step. Nothing was lost: loaded mounts continued after a restart of all data servers.

**Cause.** An earlier data server lacks `ConfirmSequence`, which precedes every admission.

**Fix, in part.** The manual installs the package on the hosts of the MDS only after the data servers run it. The MDS logs the cause and the remedy.

**What remains.** A host with both a member and a data server needs the package earlier. Admitting such a server was not built: it lacks the calls that reveal
old disks and old metadata, so the wait would become a risk of lost data.

**Cost.** None.

**Tests.** `operator/mds-crash-during-upgrade-stops-cluster` requires the log message, which is absent without the fix, and then fails as expected.
