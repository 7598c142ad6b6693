# RemoveAll failed for a missing name

- **Found by** the independent test of the clients.
- **Symptom:** `ENOENT` if a parent was missing, and the path had a symbolic link, `..` or over 12 directories.
- **Cause:** such a path is resolved by separate requests, and only the removal ignored that error.
- **Fix:** the resolution's `ENOENT` is ignored too. It has no cost.
- **Test:** `client/remove-all-fails-for-missing-name` fails without the fix, and passes with it.
