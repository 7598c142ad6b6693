# A user's write under root's layout kept a set-ID bit

- **Found by** the independent attempt to break the changes for Linux, on an export without root squash.
- **Cause:** all users of a Linux host share its layout, and the grant and the commit had root's credentials.
- **Fix:** root on a Linux host gets no write layout of a set-ID file. The host writes it through the MDS, where each WRITE names its user. That path is the cost.
- **Test:** the script `linux/write-under-layout-of-root-keeps-setuid`.
