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

A dead host excludes writers until its lease ends. A plain open is not durable, so an `exec` between a restart and a writer's reclaim is not refused (`access/exec-before-reclaim-misses-writer`, an
expected failure). Only a wait of every `exec` for every client's grace, or a commit for each open, could refuse it.

**Tests.** `user/running-program-is-overwritten` and `client/running-program-excludes-writers`.
