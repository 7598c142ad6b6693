# The kernel's timeouts outlasted the cache's lease

**Found by** the review of the mount's documented limits. `client/paused-mount-gives-old-attributes` starves a caller, pauses its mount and changes a mode
on another host. One of its 10 calls of `fstat` gave the old mode, in the one run before the fix.

**Cause.** A caller starts the timeout of a reply when it runs again, and a paused mount cannot revoke it. A suspension of the host stops the timeouts too.

**Fix.** No reply has a timeout. That removed [the whole design](kernel-cache.md): the tracker, the deadline of replies, READDIRPLUS, the client's observer,
and the simulation and five mutants that covered them. The mount's own cache stays. Each permission check is now a request, on which the fixes for
[renames](rename-succeeds-on-two-hosts.md) and [moved parents](parent-path-stale-after-move.md) rely.

**Cost.** Medians on a warm tree of 1,017 files, in three alternating runs at a load average of about 60:

| Call | Before | After |
|---|---|---|
| `stat` of four components, µs | 21, 19, 22 | 123, 125, 139 |
| `ls -lR`, ms | 57, 44, 78 | 325, 349, 355 |
| `du`, ms | 41, 51, 58 | 108, 177, 223 |
