# A TCP reset crashed a data server

- **Found by** the independent check of client histories. Resets of one client's connections crashed 3 of 4 data servers.
- **Symptom:** `panic: slice bounds out of range [:-1]` after a connection to the NFS port was reset before its first byte.
- **Cause:** `startsWithRouteQuery` dropped the error of its `recvfrom` and used the length -1.
- **Fix:** a failed peek means "no route query", and `EINTR` repeats it. The other raw reads and writes of the servers and
  clients were read for the same mistake; each checks its error before it uses the count. No cost.
- **Tests:** `TestConnectionResetBeforeInputIsNotIntercepted` panics without the fix. The script
  `history/connection-reset-crashes-data-server` failed 1 of 1 runs before, and passed 3 of 3 after.
