# Local clusters

## Problem

Fault tests and the benchmark kill nodes and start them again at once, from any process, while many
other clusters and thousands of client connections share the machine. A killed node must get its
ports back, and a signal must never reach an unrelated process. The time from kill to start is part
of the measured restart stall.

## Ports

| Option | Verdict (reasoned; only the last was built) |
|---|---|
| Listen on port 0 and remember the port | It is an ephemeral port, so an outgoing connection or another cluster can take it while the node is dead. |
| A supervisor holds the listeners and passes them on | Connections to a dead node would queue instead of being refused, which hides the reconnect path. It also needs a daemon. |
| One 127.x.y.z address for each cluster | No collisions, but scripts and packet filters expect 127.0.0.1. |
| Lock files in a shared directory | Depends on one directory that all users can write, and ignores network namespaces. |
| Blocks of 64 ports outside the ephemeral range, with a marker socket | Chosen. |

A marker is a socket that is bound to a block's first port and never listens. Allocation binds it
without SO_REUSEADDR, which fails if anyone holds it; later holders bind with SO_REUSEADDR. Every
server inherits the markers, so the reservation lasts as long as any process of the cluster and needs
no cleanup. A stopped cluster reserves nothing. If one of its ports is in use at a resume, it moves
to new blocks.

## Processes

A pid file holds the PID, its start time, the kernel's boot ID and the file's own inode number, which
keeps a copied directory from controlling the original's nodes. A signal goes through a pidfd that is
opened before those are compared. Polling the pidfd returns when the last thread has exited, so the
ports and file locks are free with no sleep and no retry, also for a process that is not our child.

Nodes of a temporary cluster have SIGKILL as their parent-death signal, which also ends a paused
node. The kernel ties that signal to the forking thread, so one locked thread waits for each node.

The first readiness check asked only whether the MDS listed each data server as online. After a quick
restart that can describe the previous run, so the check now compares boot IDs.

## Measurements

32 cores and one disk, shared with other jobs (load average about 15), before the boot ID comparison:

| Step with 90 data servers | Time |
|---|---|
| `up --detach`, new cluster | 0.84 s |
| `up --detach`, resumed | 0.44 s |
| `down` | 0.15 s |
| `node kill mds0`, `node start mds0` and `status`, as three commands | 0.31 s, 0.26 s, 0.25 s |
