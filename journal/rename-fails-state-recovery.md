# A rename broke the descriptors of a host whose lease had expired

- **Found by** the independent test of the clients. It was a regression of the [check of former names](linux-opens-lost-name.md).
- **Cause:** Linux restores its opens by filehandle, and takes `NFS4ERR_STALE` as final there. The descriptors then gave `EBADF`.
- **Fix:** the MDS lists `mdsthreshold` as a supported attribute for Linux. Linux then asks for it in the OPEN of a system call, but not in one that restores state. Only the former is checked for former names.
- **Cost:** a mount from before the upgrade does not ask for it, so it has that check only after it is mounted again.
- **Test:** `linux/rename-during-expired-lease-fails-open-files`. It failed its one run before the fix, and passed 4 of 4 with it, one of them on 6.1.
