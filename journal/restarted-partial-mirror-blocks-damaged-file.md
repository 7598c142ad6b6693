# A restarted partial mirror blocked the writers of a damaged file

- **Found by** the independent test of the core.
- **Symptom:** one of three data servers was lost, the last complete mirror had one damaged block, and the third server restarted.
  Writes to intact blocks then hung.
- **Cause:** the restart made the partial mirror suspect, which excludes it from layouts. Only equality with the source cleared
  that, and nothing equals a damaged source.
- **Fix:** a finished copy from the damaged source clears it too (now `confirmSuspectMirror`). The mirror then equals the source in
  every block that the source can read. It stays partial, and keeps its written ranges. A quarantined mirror stays suspect,
  because the blocks that the copy skipped may hold a revoked writer's bytes.
- **Rejected:** replacing the partial mirror with a new object. It may hold the only copy of a saved write to the damaged block.
- **Cost:** the writer waits for one whole copy after such a restart.
- **Not examined:** a restarted complete mirror that is damaged in the same block as the source, with no spare server.
- **Tests:** `TestRestartedPartialMirrorRejoinsAfterCopyFromDamagedSource`, `mds/restarted-partial-mirror-blocks-damaged-file`.
- **A second fix:** the independent test of this fix found the same hang with four servers, after a second partial mirror restarts (`mds/second-partial-mirror-blocks-damaged-file`).
  `planRepair` counted the replaced, exhausted mirror as identical, and stalled before it copied to the current one. It now finishes that copy first.
- **Unexplained:** one of that test's five load runs with three servers hung too, for an unknown cause.

## A restarted complete mirror

The case that was not examined hangs too, and probably explains that run, of which no trace was kept.

- **Found by** a load of 8 writers on damaged files, with about 30 restarts and outages in each run. All 6 runs without a spare server hung, each for the files whose two complete mirrors were damaged. The 4 with one passed.
- **Cause:** the restarted mirror was suspect and could never equal the source, as above, but only partial mirrors were confirmed.
- **Fix:** a complete mirror is confirmed too, if it has failed to supply the source's damaged blocks. It then has no old version of them. **Cost:** none.
- **Tests:** `ds/shared-damage-blocks-writer-after-restart` failed before. The 6 seeds of the load then passed.
