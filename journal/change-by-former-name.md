# truncate, chmod and unlink reached a renamed file

- **Found by** the review of the documented limits. It had no script.
- **Symptom:** another host renamed a file or its directory, and wrote a new one under that name. For up to 60 s, a Linux host's `truncate`, `chmod` and `setxattr` by that name changed the renamed file.
  Below a renamed directory, so did `unlink` and `rename`.
- **Cause:** only an OPEN was [checked for former names](linux-opens-lost-name.md).
- **Fix:** such a request gets `NFS4ERR_STALE` once, after which the system call looks up its whole path. A call on a descriptor is not repeated, so a file that the host has open is exempt. `truncate` is not, because it alone sends neither an open's stateid nor the mtime.
- **Rejected:** a refusal of each call, with 2 s for its repetition. A repetition that is told to wait would outlast that, and fail. For the same reason, forgotten removals refuse only one call, not one for each file.
- **A regression:** the first version refused the repetition of a call whose file had been replaced, because the new file had been renamed too. `linux/missed-grace-keeps-replaced-name` showed that.
  A file or directory that the host looks up within 15 s of an `NFS4ERR_STALE` is now exempt. `linux/change-of-replaced-file-gives-estale` has the plain cases.
- **Three more regressions**, which the independent test of this fix found. A RENAME was refused too. For a target that the host has open, the refusal of the first half gave `ETXTBSY` (`linux/rename-over-open-file-gives-etxtbsy`),
  and that of the second deleted the target (`linux/refused-rename-deletes-open-target`). That part was undone, and later built with [exemptions](#rename).
  And the guess that only `truncate` sends the anonymous stateid was wrong: `ftruncate` does so during a reclaim (`linux/restart-fails-ftruncate-below-renamed-directory`).
- **Cost:** one more walk of the path for each changed file, for up to a minute after a rename that the host has not seen. Each such request reads the ancestors' inodes, which was not measured.
- **What remains:** some renames; a call on a directory; `chmod` and `setxattr` of a file that the host has open; and a call by a former name after one by a valid or relative path has taken the refusal.
  A further rename refuses nothing within 2 s of that, because it would fail the repetition.
  By the source, a call fails with `ESTALE` if the MDS restarts between its refusal and its repetition.
- **Test:** `linux/change-by-former-name-reaches-renamed-file` failed on 4edff959, and passes relayed and direct, also after a restart.

## rename

A RENAME is refused like a REMOVE, once for both of its paths, unless it can be a half of the replacement of an open file. The first half has a target that starts with `.nfs`.
The second has a free target in a directory with such a name. The table of pending replacements would tell that more exactly, but a restart between the halves empties it, and the refusal would then delete the target.
Entries are ordered by hash, so the MDS reads one page of the directory, and exempts a larger one. That happens only for a RENAME that it is about to refuse.

`linux/rename-by-former-name-moves-archived-file` failed before, and passes. So do the scripts of the two regressions.

**A regression.** The independent test of this fix found that a job whose working directory is below the renamed one has each rename refused once. The forgotten removal then refused the repetition
in 7 of 10 restarts, which gave `ESTALE` (`linux/restart-fails-refused-rename`). Forgotten removals now refuse no RENAME, so that case stays open (`linux/rename-after-restart-moves-archived-file`).
A durable record of each outstanding refusal would allow both, and end the same error for the other calls. It was not built.

## The second call

A call by a former name sends the same request as one by the valid name or a relative path, and Linux accepts one refusal for each. The MDS cannot tell a repetition from the next call, except by time.
So a call that follows a refused one for the same file passes. `linux/second-call-by-former-name-changes-archived-file` shows that, and fails alike on Linux's own server.

## ftruncate without a lock

`nfs_setattr` drops a size that equals the cached one, so the MDS gets the request of `touch -m`, or for `truncate` none at all. No reply makes Linux send the size.
An error was not built: it would truncate nothing either, and fail `touch -m` of any file that another host is extending. `linux/unlocked-truncate-does-nothing` fails alike on Linux's own server.
