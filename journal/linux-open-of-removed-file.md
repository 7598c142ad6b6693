# Linux wrote to a removed file

- **Found by** the second independent test of the clients. After another host's removal, a Linux `open` with `O_CREAT | O_TRUNC`, a write, `fsync` and `close`
  succeeded, and the name did not exist, for 19 of 20 files.
- **Cause:** Linux opens a cached name by its filehandle, and relies on `NFS4ERR_STALE`. A FUSE mount's idle open, the grace period or the trash kept the file, so the OPEN succeeded.
- **Fix:** such an OPEN of a file without a link is stale, and Linux looks the name up. A host that already has the file open with that access is exempt,
  because an open through `/proc/self/fd` looks the same.
- **A regression:** the independent attempt to break this got `ESTALE` for a write through `/dev/fd` to an unlinked file that was open only for reading.
  Linux repeats such an OPEN once, and the repetition now succeeds.
- **Tests:** the scripts `linux/linux-writes-to-removed-file` and `linux/write-through-proc-gives-estale`.
