# Linux calls hung at a paused data server after an MDS restart

**Found by** the second independent test of the fixes for Linux handovers.

**Symptom.** 8 of 12 writers on Linux 6.12 were still blocked after 90 s, although every file had been repaired. Without the restart they took 2 s.

**Cause.** The guest's task list showed their WRITEs as sent, with `RPC_TASK_SOFTCONN` but without `RPC_TASK_SOFT`. The paused server's kernel keeps the
connection open, so Linux retransmits forever. Only `ff_layout_cancel_io` ends such a call, and a recall of its layout runs that. A reclaim runs
`pnfs_mark_layout_stateid_invalid`, which cancels nothing, and `pnfs_check_callback_stateid` then answers every recall with `NFS4ERR_NOMATCHING_LAYOUT`.
Reads hang in the same way.

## Fix

The recall must precede the reclaim. Linux accepts callbacks on its old session until it has received `NFS4ERR_BADSESSION`, so the MDS holds that reply.
It queries each server of the host's layouts, and recalls on the lost session those layouts whose server does not answer within 3 s.

| A recall needs | Source |
|---|---|
| The layout's ID and servers | Each layout of a Linux host now has a record. The version of keyed records is 8. |
| Its seqid | The MDS counts up while the host answers `NFS4ERR_OLD_STATEID`. |
| A callback slot's sequence ID | Slot 0 of a Linux host is otherwise unused. After an upgrade or a second restart, the MDS searches the first 1,024 values. |

| Rejected from the source | Reason |
|---|---|
| A recall of all layouts | It skips invalid layouts, and only invalidates the others. |
| CB_NOTIFY_DEVICEID | It removes the device from a cache, and leaves its calls. |
| A recall during the reclaim | The state manager drains the backchannel. |

**Cost.** A Linux layout takes two more log entries, for which no read waits. The reclaim of a host waits for one query, or up to 3 s if a server of its layouts hangs.
A host whose every thread is blocked notices the restart only at its next request, which took 30 s in the script.

**Tests.** `TestRestartRecallsOnlyLinuxLayoutsAtHungServers`, and two scripts:

| Script | Before | After |
|---|---|---|
| `linux/restart-beside-paused-server-hangs-linux-write`, with indirect layouts | Failed 3 of 3 | Passed 3 of 3, one on 6.1 |
| `linux/restart-beside-paused-server-hangs-direct-io`, with reads and direct writes | Failed 1 of 1 | Passed 2 of 2, one on 6.1 |

## What remains

A server can hang after it has answered the query, with a call that the host sends before it receives `NFS4ERR_BADSESSION`. No order of the MDS's messages closes that window,
except a recall of every layout at every restart, which would cancel every flush and mark every file. A host whose lease has expired has no records either.
Such calls wait until the server resumes or is killed. `linux/pause-during-reclaim-hangs-linux-io` widens the window with a proxy, and is an expected failure.

With `nconnect`, the MDS must first [find the backchannel](nconnect-delays-reclaim.md).

## The watchdog

With `watchdog-timeout`, which the systemd unit sets to a minute, a kernel timer kills a data server whose process no longer runs. That closes its connections and so ends those calls.
`linux/watchdog-ends-calls-at-hung-server` passed 2 of 2 runs, one on 6.1. Without the watchdog, 6 of 16 calls were still pending after 70 s.

systemd's own watchdog would miss the process of a single disk. The option is off by default, because without a service manager nothing would start the server again.
**Cost:** a longer pause becomes a restart. A process that runs but does not answer is not covered.
