# Linux wrote to a removed file

- **Found by** the second independent test of the clients. After another host's removal, a Linux `open` with `O_CREAT | O_TRUNC`, a write, `fsync` and `close`
  succeeded, and the name did not exist, for 19 of 20 files.
- **Cause:** Linux opens a cached name by its filehandle, and relies on `NFS4ERR_STALE`. A FUSE mount's idle open, the grace period or the trash kept the file, so the OPEN succeeded.
- **Fix:** such an OPEN of a file without a link is stale, and Linux looks the name up. A host that already has the file open with that access is exempt,
  because an open through `/proc/self/fd` looks the same.
- **A regression:** the independent attempt to break this got `ESTALE` for a write through `/dev/fd` to an unlinked file that was open only for reading.
- **A failed attempt:** Linux repeats such an OPEN once, so the repetition was let through. A further independent test opened a replaced log from several
  threads, whose second OPEN looked like that repetition, and 8 and 11 of 40 synced lines were lost. That is undone, because the error is the lesser harm.
- **Its fix:** the host that has removed the last name itself is exempt too, because it no longer caches that name. After another host's removal the error stays, as on any NFS server.
- **Tests:** `TestOnlyTheLinuxHostThatUnlinkedAFileReopensItForWriting`, and the scripts `linux/linux-writes-to-removed-file`, `linux/concurrent-opens-write-to-removed-file` and `linux/write-through-proc-gives-estale`.
