# A count of the trash refused a later wait for space

- **Found by** reading the fix in `trash-churn-blocks-enospc.md`. It was not reproduced on processes.
- **Cause:** a count that could not cover a file's request refused its next one for 20 s. That could belong to a later wait: the writer had
  since got `ENOSPC` or a grant, and the user had deleted files into the trash.
- **Fix:** a count decides only the wait that it followed. A refusal or a grant ends a wait.
- **What remains:** a writer that takes over the file within 20 s from one that gave up its wait continues that wait.
- **Test:** `TestCensusRefusesOnlyTheWaitThatItFollowed`.
