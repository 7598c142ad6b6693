# A disk quota stopped a store, and a failed manifest write was a panic

- **Found by** an earlier review of the code.
- **Symptom:** a quota that `statfs` does not show stopped a store before its data had reached it. A server whose database could
  not write its manifest ended with a stack trace.
- **Cause:** the reserve file tolerated only `ENOSPC`, and the logger that Pebble calls for a fatal error panicked.
- **Fix:** after `EDQUOT` the store removes its reserve and runs without one, and `EDQUOT` restarts a run as `ENOSPC` does. A
  fatal error of Pebble ends the process with its cause and status 1, like any other disk failure.
- **Rejected:** an orderly shutdown. Pebble forbids a return from that call and holds its locks during it.
- **Cost:** none. The process must still end.
- **Tests:** `TestQuotaThatRefusesTheReserveDoesNotStopTheStore`, `TestFailedManifestWriteEndsProcessWithItsCause`.
