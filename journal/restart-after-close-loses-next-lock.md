# A restart after a close cost the next holder its lock

- **Found by** an independent test of the core.
- **Symptom:** a Go client closed a locked file, and another of its lock owners got the lock. The MDS restarted before its reply to the close, and the second owner got `ErrLockLost`.
- **Cause:** that reply waits for the log witnesses of its commit, and a lock's reply does not. The client then reclaimed both locks in any order.
- **Fix:** two of its own locks can conflict only if the CLOSE was executed, so it drops those of that open. Without a conflict it still reclaims them, because the writes may be unsaved.
  Unlocks and downgrades cannot be overtaken, because they run one at a time with the file's other lock requests.
- **Cost:** none.
- **Test:** `client/restart-after-close-loses-next-lock` failed 1 of 1 runs before, with 8 of its 20 files, and passed 4 of 4 after.
