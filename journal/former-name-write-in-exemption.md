# A write by a former name passes after concurrent opens (open)

- **Found by** the independent test of the [check of former names](truncating-open-escapes-name-history.md).
- **Cause:** the final attempt of a refused call by a valid name, and the first attempt of a call by a former name, are the same OPEN by filehandle. The MDS accepts both for 2 s.
- **Test:** `linux/concurrent-opens-let-former-name-write` is marked as a known failure.

## Failed attempts

Each makes the final attempt open by name, so that it needs no exemption. Each figure is from one run. The load is `linux/concurrent-opens-of-moved-file-succeed`, with the manual's
mount options, a thread that calls `stat` five times a second, and another host that creates a file in that directory each second. Without these changes it made 1,122 appends and had no error.

| Attempt | The test | Damage |
|---|---|---|
| `NFS4ERR_INVAL` in place of `NFS4ERR_STALE`, after which a mount opens every file by name | A concurrent open gave `EINVAL`. | An open through `/proc` gave `ESTALE`. |
| No exemption, and `NFS4ERR_STALE` for each LOOKUP of the file during a round | Passed | 12 of 12 concurrent appending opens through a bind mount failed. |
| The same, but only after the refusal of waiters in a round with an OPEN by a valid name | Passed | The load made 38 appends, and 33 calls of `stat` gave `ESTALE`. |
| The same, with at most three refused LOOKUPs between two OPENs | Not run | The load made 26 appends, and 14 calls of `stat` and `open` gave `ESTALE`. |

A LOOKUP does not tell whether it belongs to an open. These errors would reach mounts with the manual's options, where the former name has expired before the exemption starts.
