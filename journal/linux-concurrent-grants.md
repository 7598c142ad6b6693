# Concurrent flushes canceled each other's writes

- **Found by** the independent test of the Linux client and the FUSE mount. Without a fault, on a host that also had the file open for reading, concurrent closes
  left unsaved data, `O_DIRECT` writes on 6.1 returned 0, and the host's own truncate waited for a mark.
- **Cause:** `pnfs_update_layout` serializes only a file's first LAYOUTGET. With a read layout, each flush sent its own, and `ff_lseg_merge` let each grant invalidate the one before. That left no mark.
- **Fix:** a repeated grant beside a read layout marks the file, which prevents the loss.
- **Cost:** that mark.
- **What remains:** the writes are still canceled. [Two attempts](linux-read-layout-marks-writer.md) to prevent that were not kept.

| Script | Before | State |
|---|---|---|
| `linux/concurrent-closes-leave-unsaved-data` | 36 of 60 files had old data. | Passed its one run |
| `linux/concurrent-direct-writes-return-zero` | 78 of 240 writes returned 0. | Open |
| `linux/own-truncate-beside-reader-waits` | 8 of 8 writers waited. | Open |
