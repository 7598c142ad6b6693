# A marked file blocked its directory on a FUSE mount

- **Found by** the independent test of the Linux client. Behind one `test -s` of a marked file, the creation of another file took 77 s.
- **Cause:** the lookup asked for the size and waited for the mark, while the kernel held the directory's lock.
- **Fix:** the mount's lookup accepts a provisional size, by a private attribute number in its GETATTR. Such attributes are never cached, so
  `stat` and `open` ask again, and wait without that lock. No cost.
- **Test:** the script `linux/marked-file-blocks-fuse-directory`.
