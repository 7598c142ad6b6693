# A listing omitted what Linux had synced

- **Found by** the independent test of the Linux client. `mirrorfs ls -l` showed size 0 for 5,000 bytes after an `fdatasync`.
- **Cause:** READDIR took the size from the inode.
- **Fix:** for clients other than Linux, it asks the mirrors of each file that Linux is writing, 64 files at a time. It does not wait for an interrupted
  flush, or for mirrors that are all offline, because one file would then block every name. Such an entry has the recorded size.
- **Test:** the script `linux/listing-omits-synced-size`.
- **Cost:** a listing sends a request to the mirrors of each file that Linux is writing.
