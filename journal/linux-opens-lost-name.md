# Linux opened a file through a name that it had lost

- **Found by** the independent test of names across clients, without a fault. Within 1 s of another host's rename, an open with `O_TRUNC` overwrote 4 of 5 renamed files.
  If the host already had a replaced file open, 5 of 5 new opens appended to that removed file.
- **Cause:** Linux opens a cached name by its filehandle. The [earlier fix](linux-open-of-removed-file.md) covered only unlinked files, and exempted open ones for `/proc`.

## Fix

The MDS remembers which names each file has lost, and which names and directories each Linux host has looked at since.

| OPEN by filehandle of a host that may have the old name | Answer |
|---|---|
| The first | `NFS4ERR_STALE`, after which Linux discards the name and resolves it again |
| Further ones in the next 2 s | They wait until then, and are refused if the host has resolved the name. Otherwise they come through `/proc`. |
| For writing, below a renamed directory | `NFS4ERR_STALE`, and once more for the OPEN by name that follows. Linux then resolves the whole path. |

## Failed attempts

- Hosts that knew only the new name were refused too. Concurrent calls then got two refusals, and 6 of 40 opens failed.
- Each refusal waited for its own lookup. One lookup serves several threads, so the last OPEN passed for one through `/proc`, and 4 to 9 of 40 synced lines were lost.
- For a renamed directory, one refusal was not enough: all 5 files were still overwritten.
- The independent attempt to break the fix found two faults. A name from a listing did not count as known, so the renamed file was still overwritten. The removal of a
  hard link that the host had never seen caused a refusal, after which `/proc` showed a running program as deleted. `linux/truncating-open-destroys-listed-file` and
  `linux/removed-hard-link-marks-other-name-deleted` now pass.
- Not built: `NFS4ERR_INVAL` makes a mount open every file by name. That would be exact, but break `/proc` for every file without a name.

## Cost and limits

- Four threads that read a file while it was replaced about 20 times a second made 3,552 opens in 25 s, against 5,271 before. 25 took over 1 s, against 1, and none failed.
- An open through `/proc` just after the removal takes 2 s. It can fail with `ESTALE` if the host resolves the old name meanwhile.
- For readers the history is in memory, and a rename counts for 60 s. Writers have a [stricter rule](truncating-open-escapes-name-history.md). Below a renamed directory only a host's first open is checked, because a relative path sends the same requests.

**Tests:** `linux/truncating-open-destroys-renamed-file` and `linux/open-beside-descriptor-gets-replaced-file` passed 3 of 3 runs, one of them on 6.1.
So did `linux/concurrent-opens-write-to-removed-file`, which now also requires every open to succeed. `linux/truncating-open-follows-renamed-directory` and
`linux/proc-reopens-file-that-lost-its-name` passed on both kernels. `linux/namecache/history_test.go` has the rules.
