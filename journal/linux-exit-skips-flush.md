# An exiting process gave up its flush

- **Found by** the independent test of the Linux client. A job exited with status 0 and nothing saved, after an MDS restart or beside a second
  writer. Its write-back later undid another host's saved write.
- **Cause:** Linux does not wait in an exiting task, so the first `NFS4ERR_BADSESSION` or `NFS4ERR_DELAY` ends its flush. The MDS recorded neither.
- **Fix:** every such answer to a flush's LAYOUTGET marks the file. A session ID now starts with its client's key, so that a lost session names
  the host. A flush that meets another writer is [sent through the MDS](linux-unmarked-recall.md#contended-files), where Linux does repeat its WRITEs.
- **Wrong guess:** the report blamed the LAYOUTGET in both cases, and with that fix alone the restart's script still read an empty file. Its trace showed
  a cached layout, and `NFS4ERR_BADSESSION` for GETDEVICEINFO. That now marks each file for which the host has a write layout with that device.
- **A regression:** `TestQuotaStopsWriterThatNeverCommits` failed in 1 of 5 runs, because a LAYOUTGET that met the quota's recall gave a mark, and so an exemption.
  A refusal at a quota now gives a mark without one.
- **What remains:** by the source, a process that exits during its host's reclaim, or during the return of the file's layout, sends no request at all.
- **Cost:** a flush that waits over 3 s for a repair, or is the first request after a restart, marks its file until the close or for 80 s.
- **Tests:** `TestDelayedLinuxFlushMarksTheFile`, `TestLinuxFlushOnLostSessionMarksTheFile`, and the scripts
  `linux/exit-after-mds-restart-skips-flush` and `linux/exit-beside-second-writer-skips-flush`.
  Each passed at least 3 of 3 runs with the whole fix, on 6.12 and 6.1.
