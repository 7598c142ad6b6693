# O_TRUNC through a removed directory destroyed a file with another link

- **Found by** the review of the name history for the [bind mount fix](bind-mounted-file-gives-estale.md). After another host had removed three directories with hard links of one file,
  a Linux process with default mount options opened those paths in turn. The second open succeeded and overwrote the file.
- **Cause:** a waiting OPEN counted as the repetition of a call through `/proc` unless the host had resolved a removed name. The first call had failed at its directory, and never reached that name.
- **Fix:** the waiter is refused if the directory of a removed name has lost a name itself.
- **Elsewhere:** a name that the MDS has forgotten cannot be observed either. If the host has the file open, its waiters are now accepted only if one of them directly followed the refusal.
- **Cost:** in both cases, `O_TRUNC` through `/proc` can give `ESTALE` beside the host's other opens, as through a bind mount.
- **Tests:** `linux/removed-directories-let-link-truncate-kept-file` failed its one run before, and passed 3 of 3, one on 6.1. `TestWaiterIsRefusedIfTheRemovedNameCannotBeObserved` covers both cases.

The independent test of this fix found four more cases. Each script failed in all of its runs, and passed 3 of 3 after the correction, one on 6.1.

| Script in `linux/` | Cause | Correction |
|---|---|---|
| `read-through-proc-lets-removed-link-write`, `rewrite-after-read-through-proc-gives-estale` | Regressions: a refused reader started the exemption that is meant for writers. | The new rules apply only to writers. |
| `concurrent-opens-after-restart-destroy-renamed-file` | A second thread's OPEN directly followed the refusal. | After a forgotten removal, every waiting writer is refused. A call through `/proc` passes at its third attempt. |
| `relative-link-in-removed-directory-truncates-kept-file` | Three calls that ended at their stale directories counted as three attempts of one. | No truncate is exempt if the directory has lost its name since the removal. By the source, the third open still passes without `O_TRUNC`. |

The last correction also matched a renamed directory, so the next independent test got `ESTALE` for `>/dev/stdout`, and a write through a former name. It now applies only to a removed one.
`renamed-directory-fails-rewrite-through-proc` and `write-through-proc-lets-former-name-write` failed in that test, and passed 3 of 3 with this.
