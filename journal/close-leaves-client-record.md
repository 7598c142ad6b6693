# `Close` left the client's record at the MDS

**Found by** the independent test of reclaims, and [the jobs through restarts](jobs-through-restarts.md).

**Symptom.** After a Go client's `Close`, the MDS kept its lease. The next grace period lasted its full time, and `wait` blocked until its end.

**Cause.** The release had 1 s in all, and a restart that the client had not yet noticed made it fail.

**Fix.** It has 10 s, and recovers a lost session first. It still ends after 1 s without a connection, so that a program exits promptly while the MDS is down. The lease then expires.

**Tests.** `TestCloseReleasesTheLeaseAtASlowServer` and `TestCloseReleasesTheLeaseAtARestartedServer` each failed 3 of 3 runs before.

**Cost.** Beside a hung MDS, `Close` and an unmount take up to 9 s longer, and a command's exit up to 4 s.

**Regression.** The independent test of this fix mounted again with the same `--client-name` while the first process's connection stalled. That process took its lost session for a restart, and its new
session evicted the successor, whose job lost a lock and unsaved writes. `client/closing-mount-evicts-its-successor` failed 4 of 4 runs before. At first only a client with a generated
name recovered a session to end it, so a named one left its record at a restarted MDS. Now [no recovery evicts a successor](unmounted-client-evicts-successor.md), and every client ends in the same way.
