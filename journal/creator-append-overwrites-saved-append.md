# A file's creator overwrote another client's append

- **Found by** the independent test of the clients, without a fault.
- **Symptom:** four Go clients opened a missing log with `O_CREATE|O_APPEND` and appended a record each. Every call succeeded, but a record was lost
  in about 1 file of 3,000, and in a few percent with the servers on tmpfs.
- **Cause:** the creator took the size from its OPEN for the size at its write grant. The LAYOUTGET comes later in that compound, and can wait
  while another client writes.
- **Fix:** those attributes count only if the grant shows size 0, no other writer and no truncate. Otherwise the open is treated like that of an existing file.
- **Elsewhere:** the only other LAYOUTGET has its GETATTR after it.
- **Cost:** one GETATTR, only after such a race.
- **Test:** `client/creator-append-overwrites-saved-append` failed 3 of 3 runs before the fix, with 9 of 263 files, and passed 5 of 5 with it, with 2,289 files.
