# A Linux writer exceeds a byte quota (open)

- **Found by** the design of quotas. One byte at offset 1 TiB is saved in a quota of 4 MiB, and a stream can pass the limit between two checks.
- **Cause:** Linux misdirects writes under a layout of part of a mirrored file, so its layout cannot end at a reserved size.
- **An attempt:** the MDS refused Linux every write layout under a byte limit, and reserved the bytes of each WRITE. The script passed its one run, and so did the two kernel
  tests of quotas. But the MDS then carries every byte that Linux writes in such a tree, and clients must write directly to the mirrors. It was not kept.
- **Not built:** a reserved size in each data server's record of the layout, which the MDS raises on demand.
- **Test:** `linux/linux-writer-exceeds-quota` is an expected failure. No data is lost, and the promise for quotas covers only Go and FUSE writers.
