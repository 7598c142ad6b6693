# One rename succeeded on several hosts

**Found by** the independent check of recorded requests.

**Symptom.** Hosts claim jobs with `rename("pending/JOB", "running/JOB")`. About 45% of the jobs were claimed more than once, without a fault.

**Cause.** The kernel looks up the source and then the target. If another host's rename comes in between, both are one inode, and
`vfs_rename` returns 0 without a request, as for two hard links. The source can also come from the kernel's cache.

**Fix.** `fusefs/movedentry.go` answers the target's LOOKUP with `ENOENT`, so that the kernel sends the RENAME and the MDS decides.
That is right only for a rename's target, which a LOOKUP does not state. The mount knows it by the absence of a permission check
since the thread's previous LOOKUP, provided that the kernel has no cached attributes of the directory. Otherwise it answers `ESTALE`
and suspends that caching, and the kernel repeats the call.

**Failed attempts.**

1. `ESTALE` alone, as the finder suggested. The kernel repeats a call only once, so a name that other hosts rename often gave
   `ESTALE` to the program. `TestCheckerPassesThroughMounts` and `TestRacesBetweenHostsGiveOnlyLocalErrors` failed.
2. `ESTALE` for every call but a list of common ones. It used up the one repetition of `setxattr`. The mount now reads the call's
   number from `/proc`, and refuses only a rename or an unknown call.
3. No refusal if the source's name still had the file, as with hard links. The independent test of this fix used a rename as a mutex,
   whose holder moves the file back, and 2 to 3% of the renames still did nothing (`history/rename-of-returned-name-does-nothing`).

**Second version.** Since the kernel [caches nothing](kernel-timeouts-outlast-lease.md), the missing permission check suffices, and no LOOKUP gets `ESTALE`.
Callers outside the mount's PID namespace share one thread ID, and could hide each other's lookups. For them, an old name counts as a rename's source
until a request under its directory's lock has arrived, and the new name gets a placeholder node meanwhile. `history/rename-succeeds-twice-in-pid-namespace`
failed 2 of 2 runs before that, both with `ESTALE`; a false success was not reproduced. `NOTIFY_INVAL_ENTRY` would probe the lock without a child process, but SIGKILL would not end its wait.

**Cost.** Each LOOKUP and GETATTR updates a table under a mutex. For a caller outside the PID namespace, the first use of a name that another host has
moved costs a child process, and 500 ms if the call changes that directory.

**Tests.** All six cases of `TestRenameOfOneNameSucceedsOnOneHost` fail at 573aadc. `TestHostsRotateOneLogInTurn` checks that no false
error appears. `history/rename-succeeds-on-two-hosts` passed 3 runs of 3.
