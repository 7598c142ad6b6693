# `ETXTBSY` across hosts

**Problem.** A write to a program that another host ran succeeded, and the process got the new bytes. The OPEN of an `exec` has the flag `__FMODE_EXEC`.

| Option | Why not |
|---|---|
| A standard denial of writes | After an MDS restart it waits for every client's grace, up to 90 s. It also conflicts with the mount's own queued closes, and invalidates every other host's attributes. |
| A callback that asks each opener whether it runs the file | For a silent host it would have to guess. |
| A mark that is not durable | A writer could get in between a restart and the reclaim. |

**Chosen:** a private, durable denial that spares its own client and refuses no reclaim. The kernel does not wait for RELEASE, so a conflict is tried again for 2 s.

**A failed attempt** kept that open for the next `exec`, which then needed no request, and ended it by a push. A paused host then blocked the writers of a program that had exited,
and three hosts that kept starting a script made 11 of 15 opens fail. Each `exec` now costs a durable OPEN and a CLOSE.

A dead host excludes writers until its lease ends.

**An `exec` between a restart and a writer's reclaim** was not refused, because a plain open is not durable. Only a file with an execute bit can be run, so its write opens are now durable, also those
that precede the `chmod`. `access/exec-before-reclaim-misses-writer` failed before. Opening and closing such a file for writing each cost a commit; not measured.
A file that gets its first execute bit
between the restart and the reclaim is still missed, as is an open from before the upgrade. To refuse that `exec`, every first one would have to wait for every client's grace.

**That fix gave a false `ETXTBSY`**, which the independent test of the operator's tools found. A host closed a script during the outage and then died, and each `exec` failed until that host's grace period ended.
The record shows only that the open may still exist, so the `exec` now gets `NFS4ERR_GRACE` and waits for that host's reclaim or the end of its grace period. `access/closed-program-is-busy-after-restart` failed before.
`access/exec-before-reclaim-misses-writer` now resumes its writer while the `exec` waits, and still requires `ETXTBSY`.

**Tests.** `access/exec-after-chmod-in-grace-misses-writer` is the expected failure. `user/running-program-is-overwritten` and `client/running-program-excludes-writers`.
