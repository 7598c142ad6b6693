# Temporary files kept the scrub from returning to old files

- **Found by** the independent test of the data server.
- **Symptom:** a damaged block in an old file was not found in six scrub periods.
- **Cause:** a pass ended only when no page followed the cursor, and file IDs grow. The delays also filled the whole period,
  without the time of the reads.
- **Fix:** a pass ends at the highest file ID of its start, and leaves an object at the length that it first saw. It is paced by
  the most that the store has held during the pass, includes the time of its reads, and lasts half the period: a new block can
  wait for the end of the next pass.
- **Cost:** the scrub reads twice as fast, so 20 TB take 33 MB/s with the default period.
- **Tests:** `TestScrubPassEndsWhileDataIsAdded`. The script `ds/scrub-never-wraps` failed 1 of 1 runs before, and passed 3 of 3
  after.
