# A restarted partial mirror blocked the writers of a damaged file

- **Found by** the independent test of the core.
- **Symptom:** one of three data servers was lost, the last complete mirror had one damaged block, and the third server restarted.
  Writes to intact blocks then hung.
- **Cause:** the restart made the partial mirror suspect, which excludes it from layouts. Only equality with the source cleared
  that, and nothing equals a damaged source.
- **Fix:** a finished copy from the damaged source clears it too (`confirmPartialMirror`). The mirror then equals the source in
  every block that the source can read. It stays partial, and keeps its written ranges. A quarantined mirror stays suspect,
  because the blocks that the copy skipped may hold a revoked writer's bytes.
- **Rejected:** replacing the partial mirror with a new object. It may hold the only copy of a saved write to the damaged block.
- **Cost:** the writer waits for one whole copy after such a restart.
- **Not examined:** a restarted complete mirror that is damaged in the same block as the source, with no spare server.
- **Tests:** `TestRestartedPartialMirrorRejoinsAfterCopyFromDamagedSource`, `mds/restarted-partial-mirror-blocks-damaged-file`.
- **A second fix:** the independent test of this fix found the same hang with four servers, after a second partial mirror restarts (`mds/second-partial-mirror-blocks-damaged-file`).
  `planRepair` counted the replaced, exhausted mirror as identical, and stalled before it copied to the current one. It now finishes that copy first.
- **Unexplained:** one of that test's five load runs with three servers hung too, for an unknown cause.
