# A Linux close waited, and a setxattr ran twice

- **Found by** the independent test of the Linux client. Behind another host's mark, the `close` of a read-only descriptor took 80 s, and the
  only `setxattr` with `XATTR_CREATE` failed with `EEXIST`.
- **Cause:** both compounds have a GETATTR, which waited for the mark. After its `NFS4ERR_DELAY`, Linux repeats the whole compound.
- **Fix:** those GETATTRs omit the size and the change attribute of a file with unfinished writes. The next open fetches them. No cost.
- **Tests:** the scripts `linux/close-of-reader-waits-for-writer` and `linux/exclusive-setxattr-runs-twice`.
