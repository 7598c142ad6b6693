# A removed file without mirrors blocked remove-server

- **Found by** the independent test of [expired opens](expired-lease-loses-deleted-file.md), which caused it.
- **Symptom:** after `rm` of a lost file, the cluster stayed at risk, and `wait` and `remove-server` failed.
- **Cause:** a dead host's expired open kept the file for an hour, and no command reaches a file without a path.
- **Fix:** a file that only expired opens keep is deleted once its repair lacks a source, meets damage or waits for `accept-unsaved`.
- **Cost:** a host that returns gets `ESTALE` for that file, even if a mirror returns too. That [now](restart-deletes-kept-file.md) takes a server that was declared dead.
- **Test:** `operator/removed-lost-file-blocks-remove-server` failed 1 of 1 runs before, and passed 2 of 2 after.
