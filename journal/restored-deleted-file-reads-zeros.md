# A deleted, open file read as zeros after a restore

- **Found by** the independent test of [expired opens](expired-lease-loses-deleted-file.md), which caused it.
- **Symptom:** a host returned after its lease and a restore, and read 1 MiB of zeros from a file that had been replaced before the backup.
- **Cause:** a restore drops the mirrors of an unlinked file, but kept the record that lets a client open it again.
- **Fix:** it deletes those records with the other records of clients (`TestRestoreKeepsNoRecordOfAClient`).
- **Cost:** that host gets `ESTALE`.
- **Test:** `operator/restored-deleted-file-reads-zeros` failed 1 of 1 runs before, and passed 3 of 3 after.
