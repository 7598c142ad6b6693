# Another host's fallocate blocked a shared file for 80 s

- **Found by** the independent test of the Linux client and the FUSE mount. A Linux host with `sync` had read and then written a file. Without a fault,
  another host's `fallocate` made that host's next write wait for 80 s.
- **Cause:** the Linux host had a read layout beside its write layout. Every change of the size recalls read layouts, and that recall took the write layout too, which leaves a mark.
- **Fix:** the first flush of a host with only a read layout gets `NFS4ERR_BAD_STATEID`. Linux discards the layout and asks again at once, and the write layout also
  serves its reads. The MDS forgets the read layout only at that second request. It first queries the layout's servers, because a
  [discarded layout's calls cannot be canceled](restart-beside-paused-server-hangs-linux-write.md).
- **A mistake in the first version:** concurrent flushes each got that status. By the source, the second one makes Linux recover its open, during which exiting processes
  skip their flushes. For 3 s, further requests now get `NFS4ERR_OLD_STATEID`, which Linux just repeats.
- **Rejected from the source:** a recall of the read layout alone, without a mark. A process that exits during any LAYOUTRETURN of its file skips its flush.
- **Elsewhere:** another host's truncate had the same cause. A host can still have both layouts with two mounts, or during a repair.
- **Cost:** one more LAYOUTGET and a query of each mirror, at the first write after a read.
- **Tests:** `TestSizeChangeDoesNotRecallLinuxWriterThatHasReadFirst`, and `linux/fallocate-beside-linux-writer-blocks-file`. Its update took 80.5 s before the fix,
  and then 0.3 s on 6.12 and 0.2 s on 6.1.
