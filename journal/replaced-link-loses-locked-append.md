# A replaced hard link let a locked Linux append overwrite a record

- **Found by** the independent test of the clients. Two hosts appended under a lock, while another thread renamed a file over another link of the log, or closed a link that a rename had replaced.
- **Cause:** Linux also sets an [attribute barrier](attribute-barrier-loses-locked-append.md) when it lowers the link count of a rename's target, and when it releases a `.nfsXXXX` name.
  It does the latter before it sends the REMOVE. The MDS knew only of the source of a RENAME. As before, this is inferred from the effect of the fix.
- **Fix:** a RENAME covers both files, within the same 1 s. A CLOSE or OPEN_DOWNGRADE covers a file that has several links and has lost a name. That condition needs no state, so it holds after a restart.
- **Cost:** one more lookup for each RENAME of a Linux host, and one inode read for each close. The waits of the earlier fix now apply to these calls too. This was not timed.
- **Wrong guess:** the second part seemed to fail, with 15 of 30 losses. A trace showed that the finder's close had released the process's POSIX lock, so the script now uses `flock`.

| Script in `linux/` | Losses in 30 logs before | After |
|---|---|---|
| `replaced-link-lets-locked-append-overwrite` | 22 | 0 in 6 runs, two of them on 6.1 |
| `close-of-replaced-link-lets-locked-append-overwrite` | 5, 5 and 6 | 0 in 7 runs, two of them on 6.1 |

## Still open

If another descriptor's access mode includes that of the closed one, Linux sends no request before it sets the barrier. The reply to the append's GETATTR can be on its way by then.
A delay of that reply would only move the window. `linux/local-close-lets-locked-append-overwrite` lost 1 of 30 records in each of 3 runs, and is an expected failure.
