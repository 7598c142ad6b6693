# Another host can overwrite a running program

**Found by.** The independent test of users' tools.

**Symptom.** `cp` over a program that runs on another host succeeds, and that process then reads the new bytes.

**Cause.** `ETXTBSY` comes from a counter in the running host's kernel. NFS has the same limit.

**Failed attempt.** The mount sent the OPEN of an `execve` with `OPEN4_SHARE_DENY_WRITE`, and turned a refusal into `ETXTBSY`. The script then passed 2 of 2 runs,
but plain use broke. In four loops that wrote, closed and ran a program 300 times, 116 to 187 writes and 101 to 175 runs got a false `ETXTBSY`. Two loops without
the change had none. The kernel sends FUSE's RELEASE after `close` or `exit` has returned, so the MDS cannot tell a running program from one that has ended, and a timed
retry would be a guess. Linux's NFS client never sends a denial, so no server could protect its programs.

**Not fixed,** so there is no cost. The process gets the file's current bytes. [The manual](../docs/fuse.md#limits) says to replace a program by a rename.

**Expected failure:** `user/running-program-is-overwritten`.
