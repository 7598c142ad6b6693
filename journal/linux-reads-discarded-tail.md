# Linux read an append that was then discarded

- **Found by** the analysis of [uncommitted tails](uncommitted-tails.md), without a test. An `O_DIRECT` reader got `saved uncommitted append` from a file that ended as `saved other`.
- **Cause:** Linux does not limit a direct read to its size of the file, and a data server returned all that its object held.
- **Fix:** a Linux host's read layout has its own synthetic user. A data server returns no byte to it beyond the size at the grant, or a later size that it has
  asked the MDS for. It reads again after that answer. A READ through the MDS now also omits the hidden tail of another host's flush.
- **Looked at:** a write layout is granted only after such a tail is removed. The Go client limits its reads to the size at the grant.
- **Cost:** one call to the MDS whenever a read meets data beyond the last known size. Without the MDS, that read waits.
- **Test:** `linux/direct-read-returns-discarded-append` failed its one run before the fix. It passed 3 of 3 with it, one of them on 6.1.
