# A write after fdatasync on Linux kept the old attributes

- **Found by** the independent test of names and times across clients. `cp -u` skipped an overwritten file, and a second mount of the writing host kept reading the old bytes.
- **Cause:** `fdatasync` sends no LAYOUTCOMMIT. The MDS took the size and the change attribute from the mirrors, but not the times. It left the change attribute
  alone for the writing host, and two mounts are one client.
- **Fix:** a GETATTR or a listing also raises the mtime and the ctime to the mirrors' last write. The writing host gets a new change attribute too, until it has closed the file.
- **Cost:** a host that calls `stat` or `open` on a file while it writes it loses its cached pages at the close. The commit moves the mtime once more, by the duration of the sync.
- **Tests:** `linux/saved-write-keeps-old-mtime` and `linux/second-mount-reads-old-pages`.
