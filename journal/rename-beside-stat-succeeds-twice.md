# A rename beside a `stat` succeeded without effect

**Found by** one failure of `history/rename-succeeds-twice-in-pid-namespace` in 22 runs: 1 of 1,579 renames had not moved the file.

**Cause.** For callers outside the mount's PID namespace, a file's GETATTR [counted as proof](renamed-name-gives-estale-in-pid-namespace.md) that its latest
LOOKUP was no rename's. But it can belong to an earlier LOOKUP of a delayed `stat`, or to an `O_PATH` descriptor. Directories had already lost that rule.

**Fix.** The rule is removed. Only a request under the directory's lock is such proof.

**Cost.** Such a caller's first use of a renamed file needs a child process again, and its first change 500 ms. `client/renamed-name-gives-estale-in-pid-namespace`
made 139 to 351 calls instead of 747 to 1,149, on a busy machine. Of its 11 errors in three runs, one was from `stat`, and the others from `O_PATH`.

**Test.** `history/rename-beside-stat-succeeds-twice` had 138 and 135 false successes in two runs before, and passed 3 of 3 after.
