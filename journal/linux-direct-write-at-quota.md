# An O_DIRECT write at a quota returned 0

- **Found by** the second independent test of the clients. On Linux 6.12, the writes returned 0, and `fsync` and `close` succeeded.
- **Cause:** the MDS refused the LAYOUTGET with `NFS4ERR_DQUOT`, which the direct I/O path drops.
- **Fix:** a flush without quota, space or data is sent through the MDS, whose WRITE has the error.
- **Failed attempt:** the first version always [restarted the flush](linux-unmarked-recall.md#contended-files) before the refusal. Linux 6.1 then gave `EAGAIN` to
  `O_DIRECT`. The restart is now limited to 20 s after an event that can have stopped a flush halfway.
- **Cost:** after space is released, the host writes that file through the MDS for up to 120 s.
- **Test:** the script `linux/direct-write-at-quota-returns-zero`.
