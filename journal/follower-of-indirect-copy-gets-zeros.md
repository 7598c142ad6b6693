# A follower of an indirect copy got zeros

- **Found by** the independent attempt to break the [fix for followers](follower-of-large-copy-gets-zeros.md). It needs no fault.
- **Cause:** the MDS waits 2 s for a hole, and cannot see the WRITEs that are queued at the host or at the data server, or that Linux repeats 5 s after `NFS3ERR_JUKEBOX`.
- **Fix:** the data server applies its rule for missing calls before it passes a COMMIT on, and counts a WRITE that was told to retry as missing. It states the length
  that the COMMIT covers, so the MDS reveals no later write. After 10 s it tells Linux to repeat the COMMIT, which keeps the call within Linux's timeout.
- **Cost:** a sparse flush waits for 8 s instead of 5 s once after Linux has canceled a call.
- **Test:** `linux/follower-of-indirect-copy-gets-zeros` read 4 MiB of zeros in its one run before the fix, and passed 4 of 4 with it, one of them on 6.1.
