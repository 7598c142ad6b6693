# A writer that had saved everything blocked its file after a restart

**Found by** the independent test of the core. It was a regression of [the statement of unsaved writes](slow-writer-after-restart.md).

**Symptom.** The MDS restarted during a recall, and the recalled host then saved its writes. The other host's write waited for 25 s, and again after each restart.

**Cause.** A commit did not tell whether the writer still needed a grant. One that followed the reservation left the statement in force, and the client's other messages extended it.
One that preceded the reservation ended the statement, so a writer with further unsaved writes had only 3 s.

**Fix.** Without a layout, no commit ends the statement. A client that saves its writes without another grant withdraws it, by a LAYOUTRETURN with the anonymous stateid.

**Rejected.** A field in the commit's body would fail at an MDS of the fourth release, which only refuses that return. A needless LAYOUTGET would count as another writer's grant.

**Tests.** `mds/saved-writer-blocks-file-after-restart` and `TestWriterSurvivesLateRequestAfterPartialCommit` each failed 1 of 1 runs before.

**Cost.** One more request for each such file. Its NFS4ERR_NO_GRACE ends its batch, whose remainder is sent again.
