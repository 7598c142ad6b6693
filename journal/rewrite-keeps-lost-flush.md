# A rewritten file keeps its lost flush (open)

- **Found by** the independent test of the operator's tools.
- **Symptom:** a lost flush leaves an empty file. After `test -s output || job >output` on a Linux host, the alert and the health "At risk" stay.
- **Cause:** only a truncate to 0 or a removal ends the record. `nfs_setattr` drops a size that equals the cached one, and `nfs4_proc_setattr` drops the times of an open, so Linux sends no SETATTR.
- **Why no server can fix it:** `job >>output` then sends the same requests. That file still lacks the lost bytes, so its alert must stay.
- **Test:** `linux/rewrite-keeps-lost-flush` failed its one run, and is marked as a known failure.
