# Concurrent flushes canceled each other's writes

- **Found by** the independent test of the Linux client and the FUSE mount. Without a fault, on a host that also had the file open for reading, concurrent closes
  left unsaved data, `O_DIRECT` writes on 6.1 returned 0, and the host's own truncate waited for a mark.
- **Cause:** `pnfs_update_layout` serializes only a file's first LAYOUTGET. With a read layout, each flush sent its own, and `ff_lseg_merge` let each grant invalidate the one before. That left no mark.
- **Fix:** the host [discards its read layout](linux-read-layout-marks-writer.md) first, so the next LAYOUTGET is a first one. Traces on 6.1 and 6.12 show 60 grants for 60 files, and no run of the state manager.
  Where the read layout stays, as with two mounts or a hung server, a repeated grant now marks the file.
- **Cost:** that mark.

| Script | Before | After |
|---|---|---|
| `linux/concurrent-closes-leave-unsaved-data` | 36 of 60 files had old data. | Passed 3 of 3, one on 6.1 |
| `linux/concurrent-direct-writes-return-zero` | 78 of 240 writes returned 0. | Passed 1 of 1 |
| `linux/own-truncate-beside-reader-waits` | 8 of 8 writers waited. | Passed 1 of 1 |
