# A timeout deleted a file that an expired open kept

**Found by.** A developer, in the search for [the same mistake](timed-out-mirrors-hide-synced-size.md) elsewhere.

**Symptom.** A host was paused beyond its lease, and a file that it had open was removed. Both mirrors were then down for longer than
`dead-server-timeout`. They returned intact, but the host got `ESTALE`.

**Cause.** The [deletion of unrepairable files](restart-deletes-kept-file.md) counted a server that had only timed out as lost.

**Fix.** Such a server counts as lost only if it was already down at the removal, whose time is the file's ctime.

**Rejected on paper.** Always waiting for the operator's verdict. The [removal of a lost file](removed-lost-file-blocks-remove-server.md) must
make the cluster healthy, and the MDS cannot tell it from another removal during an outage.

**Cost.** Such a file keeps the cluster at risk until its servers return or are declared dead, for up to an hour. So can a file that
was removed during the outage, if the MDS restarts before that lease ends.

**Tests.** `mds/timed-out-mirrors-delete-kept-file` failed in each run before the fix.
