# Concurrent flushes canceled each other's writes

- **Found by** the independent test of the Linux client and the FUSE mount. Without a fault, on a host that also had the file open for reading, concurrent closes
  left unsaved data, `O_DIRECT` writes on 6.1 returned 0, and the host's own truncate waited for a mark.
- **Cause:** `pnfs_update_layout` serializes only a file's first LAYOUTGET. With a read layout, each flush sent its own, and `ff_lseg_merge` let each grant invalidate the one before. That left no mark.
- **Fix:** a repeated grant beside a read layout marks the file, which prevents the loss.
- **Cost:** that mark.
- **What remained:** the writes were still canceled. [Two attempts](linux-read-layout-marks-writer.md) to prevent that were not kept.
- **A later fix:** the second LAYOUTGET has a seqid from before the first grant. It gets `NFS4ERR_OLD_STATEID`, after which Linux looks for a cached layout at once, so even an exiting process continues.
  A host that has discarded the first reply, as for a killed process, repeats its request every 5 ms for 10 s, and then gets the grant and the mark. The script had 62 of 240 writes return 0 before, and passed 3 of 3 runs.

| Script | Before | State |
|---|---|---|
| `linux/concurrent-closes-leave-unsaved-data` | 36 of 60 files had old data. | Passed its one run |
| `linux/concurrent-direct-writes-return-zero` | 78 of 240 writes returned 0. | Fixed later |
| `linux/own-truncate-beside-reader-waits` | 8 of 8 writers waited. | Open |
