# A truncate was missed by a host that was truncating or opening the file

## A host in its own truncate read truncated bytes

**Found by** the review of the known issues, and again by the [record of three mounts](page-cache-record.md): 97 of 47,709 reads, without a fault.

**Cause.** A host in a SETATTR confirms another host's truncate at once, because its own waits for that one. Its push was blocked by the node's write lock, or by a dirty page before the truncated ones.

**Fix.** It first drops the truncated pages, which needs no lock of the inode. The same load then had no such read in 46,343.

**What remains.** `fuse_do_setattr` calls `fuse_set_nowrite` before its request, so the drop of a dirty page sleeps in `fuse_launder_folio` until the reply, and `filemap_get_pages` returns
that page without its lock. That reply needs the end of the other truncate. Exchanging the two truncates only exchanges the hosts, and no error makes the kernel repeat `ftruncate`.
A raise has the same wait, because it first drops the last page. A drop counts as blocked if it sleeps in the kernel after 100 ms.

**Tests.** `client/truncating-host-reads-truncated-bytes`, and the expected failure `client/truncating-host-reads-truncated-dirty-page`.

**Cost.** A truncate waits 100 ms for such a host if a truncated page is dirty there.

## A host that opened the file got no announcement

**Found by** the [analysis of the wait cycles](push-wait-cycles.md#the-first-write-after-a-truncate). Without a gate, its first extension can fail its readers.

**Fix.** The MDS delays a mount's OPEN until each running truncate has set the size or failed, unless it was announced to that mount. A mount that got the
announcement without a reader, as for a write-only or an idle open, starts its gate in the next readable open.

Taking the announcement's lock for every truncate was not built, because a Linux host's truncate could then wait behind one that needs its layout.

**Test.** `TestTruncateIsAnnouncedToMountThatOpensDuringIt`. The mount's part has no test of its own.

**Cost.** Such an open waits for one attempt of the truncate. That was not measured.

## Readers failed beside a local resize

**Found by** the same record: three SIGBUS and one short transfer in ten seeds. A fill had failed with `EINTR` twice in a row. That is also a possible cause of the one
[`EFAULT` after a cutoff](promise-check.md#at-e9bb39dd-and-08078729). A build that logged each such error showed two causes:

| Cause | Fix | Test |
|---|---|---|
| Beside a drop, a fill gave way to every SETATTR, although a truncate needs no drop before its reply. The drop above made that three times as frequent. | It waits for a truncate, for up to 10 s. | None is deterministic. The same loads had 18 such errors in three runs before, and none after. |
| The first `fallocate` of a file that was only mapped began with the size from before another host's truncate, which the kernel then cannot lower. | Its GETXATTR lowers the size, like that of a first write. | `client/first-fallocate-fails-readers` |
