# Listings kept a growing file's old size on a Linux host

- **Found by** an independent test of the Linux client. A host followed another Linux host's log while it polled the changing directory.
  After 15 s, `stat` and `read` still gave 1 of 44 saved bytes.
- **Cause:** READDIR omitted the size and the change attribute of such a file. Linux applied the other attributes, which restarted
  the timeout of its attribute cache, so it never sent a GETATTR.
- **Fix:** the entry has no filehandle either. `nfs_prime_dcache` then leaves the inode alone.
- **Elsewhere:** such partial attributes also [lost locked appends](partial-attributes-lose-locked-append.md), in a listing and in a CLOSE.
- **Test:** `linux/listing-keeps-old-size-on-linux`. It failed its one run before the fix, and passed on 6.1 and 6.12 with it.
- **Cost:** `ls -l` sends a LOOKUP or a GETATTR for each file that a Linux host is writing.
