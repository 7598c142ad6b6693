# Another host's fallocate blocked a shared file for 80 s (open)

- **Found by** the independent test of the Linux client and the FUSE mount. A Linux host with `sync` had read and then written a file. Without a fault,
  another host's `fallocate` made that host's next write wait for 80 s.
- **Cause:** the Linux host had a read layout beside its write layout. Every change of the size recalls read layouts, and that recall took the write layout too, which leaves a mark.
- **Elsewhere:** another host's truncate has the same cause, and so do [concurrent grants](linux-concurrent-grants.md).
- **Test:** `linux/fallocate-beside-linux-writer-blocks-file` is marked as a known failure.

| Attempt | Result |
|---|---|
| `NFS4ERR_BAD_STATEID` for the first flush, after which Linux discards its read layout | The script passed, but the independent test found lost data, so it was undone. If a READ of the discarded layout ends after the new grant, Linux returns the read mode and then the write layout too, which cancels its WRITEs. 10 of 12 files were marked (`linux/pending-read-cancels-first-flush`), and exiting jobs undid another host's write in 4 of 4 runs (`linux/pending-read-leaves-unsaved-data`). |
| `NFS4ERR_LAYOUTUNAVAILABLE` for that flush, also after the host's own truncate | All those scripts and the three for concurrent grants passed. But such a host writes through the MDS without a fault or another writer, which `TestMountHasPOSIXSemantics` forbids. It is the best candidate, if that cost is accepted. |
| A recall of the read layout alone, without a mark | Rejected from the source. A process that exits during any LAYOUTRETURN of its file skips its flush. |
