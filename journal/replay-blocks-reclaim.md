# A replayed truncate kept its own mount from reclaiming

**Found by** the independent check of recorded requests. It also explains the stale transfer that was [seen once](promise-check.md#at-e9bb39dd-and-08078729), 5 s after a
crash of all servers; that run was not repeated.

**Symptom.** One MDS restart during a truncate, an `O_TRUNC` or a `fallocate` of any file stalled that mount for 5 s. Another host's `fsync` then returned without a push,
and `sendfile` gave old bytes. Restarts under 5 s apart made the mount miss its grace period, and another host took its locks.

**Cause.** A cycle. The client reclaims only after its lost session's requests have replies. The replay of a resize waited for its push, and that for the
reclaim of every mount, its own included.

**Fix.** A replay waits for no other client while its own is in grace (`nfsserver/replay_wait.go`).

| The replay would wait for | It now gets |
|---|---|
| A push | `NFS4ERR_DELAY` for its SEQUENCE. The client releases the slot, reclaims, and asks again. Mounts of the previous release do that too. |
| A GETATTR behind a Linux host's unfinished writes | The same. This was found by reading, and has no test. |
| A push, and it also holds a commit or a layout return | Its reply at once, with `SEQ4_STATUS_RESTART_RECLAIM_NEEDED`. The client reclaims, and then has the push repeated with AWAIT_PUSHES. |

A replay that waits also counts as a reconnection, so a Linux host's or a mount's grace is not shortened by it. The remaining waits of a replay are those for
cache leases, at most 100 ms, and for the witnesses, which already gave `NFS4ERR_DELAY`.

| Option not taken | Reason |
|---|---|
| `NFS4ERR_DELAY` for a compound with a commit too | The client would reclaim without knowing that its writes are saved, and could repeat them after the truncate. |
| Waiting until the reminder of such a commit is delivered | After a second restart the client has no session until that reply arrives, which is the same cycle. |
| Sending each truncate apart from the commit before it | Built first. It costs a request, and two existing tests refused it. |

**Tests.** `mds/replayed-truncate-makes-transfers-stale`, `mds/replayed-truncate-loses-locks`, `mds/replayed-allocation-makes-transfers-stale`, `mds/replayed-clone-makes-transfers-stale` and
`mds/replayed-commit-makes-transfers-stale` each failed before the fix. The slowest save after a restart fell from over 5 s to 0.2 s.

**Cost.** AWAIT_PUSHES has a third value of its second argument, which a client sends only after that flag. Until a mount is upgraded, its truncate that shares a request with a commit can
return from a restart before the other mounts have reclaimed.
