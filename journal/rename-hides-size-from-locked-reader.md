# A rename hid the size from a Linux reader with a lock

- **Found by** the independent test of the clients.
- **Symptom:** `fstat` and `SEEK_END` of a read-only descriptor under a shared lock omitted a saved record, while another thread renamed the file.
- **Cause:** the [attribute barrier](attribute-barrier-loses-locked-append.md) discards that size too, but the MDS refused an overlapping GETATTR only for a file that was open for writing.
- **Fix:** any open of the file suffices.
- **Cost:** the waits of the earlier fix now apply to files that a host with a lock only reads. This was not timed.
- **Test:** `linux/rename-hides-size-from-locked-reader` had 50 old sizes of 150 in one run before, and none in 2 runs with the fix.
