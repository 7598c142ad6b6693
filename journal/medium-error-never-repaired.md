# A real bad sector was never repaired

- **Found by** the independent test of the data server.
- **Symptom:** `verify` met the sector, but nothing was marked or copied. After the loss of the other server the file gave `EIO`.
- **Cause:** only `EIO` counted as damage. Direct I/O returns `ENODATA` for a medium error. The scrub then repeated that page
  forever.
- **Fix:** `diskerror.IsUnreadable` classifies read errors for the blocks, the log, the index, the witness records and the
  metadata. The scrub skips a step after three failures of any other kind.
- **Cost:** none.
- **Tests:** `TestUnreadableBlockIsDamagedOnlyWhileItsReadsFail`, `TestScrubPassesPageWithAnotherError`. The script
  `ds/medium-error-never-repaired` failed 1 of 1 runs before, and passed 3 of 3 after.
