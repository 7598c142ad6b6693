# A Linux commit cleared a later set-ID bit

- **Found by** the independent test of the Linux client. `write`, `fchmod(06755)` and `close` left mode 755.
- **Cause:** Linux sends the LAYOUTCOMMIT after the SETATTR, and a commit clears those bits.
- **Fix:** a SETATTR that sets a set-ID bit first recalls the writer, as an explicit mtime does. If that writer is another Linux host which keeps the
  file open, the call waits 80 s for its mark; `linux/set-id-chmod-waits-for-linux-writer` shows that as an expected failure.
- **Test:** the script `linux/chmod-before-close-loses-setid`.
- **Cost:** such a `chmod` waits for a recall.
