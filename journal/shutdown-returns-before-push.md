# Shutdown and Unlock returned before a pending push

**Found by.** The independent test of the clients.

**Symptom.** With a paused mount and a restarted MDS, `Client.Shutdown` and `File.Unlock` returned after 0.2 s, and `sendfile` on that mount then gave the old bytes.

**Cause.** Both save writes, but only `Sync` and `Close` waited for pending pushes.

**Fix.** Both wait too, the unlock before it releases the lock. In the script that takes 5 s, as `Close` does.

**Test.** `client/shutdown-returns-before-push`. Its `CALL=unlock` is run by `client/unlock-returns-before-push`.
