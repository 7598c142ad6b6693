# A direct flush waited for a push that waited for that flush

- **Found by** the independent test of the mounts. While an idle FUSE mount had a file open with `O_RDWR`, each `write` of a direct Linux host took 3 s.
  The test of the fix also showed that `sendfile` on that mount then missed the write, in 7 of 8 rounds.
- **Cause:** a mirror answers a flush after the MDS has recorded it, and that record waits for the push. The mount asks for the size. The MDS saw a flush in progress, waited 3 s for its error report,
  and then gave the size without it. A mount with only `O_RDONLY` descriptors escaped by revoking its pages.
- **Fix:** a mirror counts a flush in its synced length once it is durable, and tells the MDS that it waits only for the record. The MDS expects no report for such a flush.
  A flush beyond a hole keeps the former order, because the WRITE for that hole [may need the reply](linux-concurrent-append-holes.md#failed-attempts).
- **Elsewhere:** a server's flushes are recorded together, so that cycle also delayed unrelated files by 3 to 6 s. The script of the independent test for that passes with the fix. A mount that is slow to apply a push still delays them.
- **Rejected without being built:** a provisional size for the push, which would omit the write too. Ending the flush on the mirror before the record would let a recall cancel its reply.
- **Cost:** the reply to `QueryFlush` has one more field, which an older MDS ignores. The writes took 0.02 to 0.07 s in three runs.
- **Test:** `linux/idle-mount-descriptor-stalls-direct-writes`.
