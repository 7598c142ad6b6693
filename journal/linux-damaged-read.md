# A Linux read of a lost block never ended

- **Found by** the independent test of the Linux client. `cat` of a block that was damaged on both mirrors had not returned after 90 s.
- **Cause:** Linux answers each error of a data server by asking for a new layout, and the MDS granted it.
- **Fix:** Linux gets no read layout while the file has evidence of damage, so it reads through the MDS, which returns `EIO`.
- **Cost:** such a host keeps reading that file through the MDS for up to 120 s after its repair.
- **Test:** the script `linux/damaged-block-hangs-linux-read`.
