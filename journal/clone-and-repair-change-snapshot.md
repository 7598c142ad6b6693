# A clone and a repair chose different versions of a file in a snapshot

- **Found by** reading the code, and then shown on real processes.
- **Symptom:** after a failed overwrite, two reads of a snapshot differed in the unsaved range.
- **Cause:** a reader of mirrors that may differ starts a clone, and waits for it or for the live file's repair. The clone takes a full server's version, and the repair the one without errors.
  If the repair ended first, readers got its version until the clone replaced it.
- **Fix:** readers wait until such a clone has ended or failed. Repeating the clone was rejected: that would discard the last copy if the live file is lost meanwhile.
- **Failed reproductions:** restarting the full server with more space. Its mirror is then no source of a clone, so both took the same version. The script frees the space by deleting a snapshot.
- **Cost:** a reader can wait for the rest of the clone's copy after the repair.
- **Test:** `ds/clone-and-repair-change-snapshot` failed in all 3 complete runs before.
