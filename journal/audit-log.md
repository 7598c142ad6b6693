# The audit log

**Problem.** A read, a refused read, a deletion and `trash purge` left no trace. Rules for controlled-access data require one. The
log must be complete for changes, survive a failover, and cost nothing where it is not used.

## Storage

| Option | Why not |
|---|---|
| A file on the leader | A crash between the commit and the append loses an entry, and each member would have a part of the log. |
| Derive entries from the Raft log | It has no user, host or path, and no opens. |
| **Records in the metastore**, added by the `BatchHook` that already adds replay records | Chosen. The entry commits exactly if the change does, and a replayed request adds none. |

**Order.** A position is taken in the hook, and the batch is submitted a little later, so two batches can commit in the other order. A reader that
follows the log would skip the lower one. A lock from the hook to the submission would serialize audited changes. A set of positions in flight needs a
release on every path. Instead, the positions of a term are dense, and a reader stops at the first absent one. In an earlier term an absent position is final.
Keys by time were rejected because the clock can step back; `--since` bisects the positions.

**Paths.** The trash computes a path before it takes its locks. That would miss a change that waits for a lock or a recall while `audit enable` returns, or
while its directory moves into the tree. The hook therefore walks the ancestors itself, without locks, and repeats the walk if it has overlapped two moves.

**Commands** take many batches, through a dozen packages. A pending record precedes them, and the end of the command or the next leader turns it into
the entry. Two entries for each command would have been simpler, but double every line. A wait for the durability of the pending record was
rejected: `set-server-state dead` must work while nothing commits, and batches commit in order anyway.

The first version took an operator's host from the connection. That is wrong with three members, because a follower forwards the TLS stream. The
command now states its host name.

## Opens that a cache serves

A mount reuses idle opens. It could report them in batches, but a crash would lose the batch, and older mounts would report nothing. Instead, the OPEN of
an audited file returns the flag that already forbids reuse under a quota. `audit enable`, and the move of a directory into a tree, discard all caches.
The cost is one commit for each open. A repeated open and close on a mount took a median of 4.9 to 6.1 ms in an audited tree, and 0.19 to 0.53 ms
beside it (three alternating runs of 300, one member, 32 cores at a load average above 200, so only the ratio means much). The nightly load was not measured.
Without the flag, or without either discard, `TestAuditLogRecordsCachedOpensAndChangesOfMounts` failed in 3 of 3 runs.

## Denials that a kernel decides

A FUSE mount has `default_permissions`, so a refused `cat` reaches neither the mount nor the MDS as an open.

| Option | Why not |
|---|---|
| Mount without `default_permissions` | FUSE ACLs require it, FIFOs would be unchecked, and unaudited clusters would change. |
| Show the kernel a permissive mode | Threads share the kernel's attributes, so `stat` and `access` would give wrong answers. |
| Infer at GETATTR | It precedes each check, but does not tell an ancestor from the last component. |
| **Infer at LOOKUP**, from the caller's system call and path | Chosen. It changes no result, and runs only for files that the MDS marks as audited. |

An ambiguous case gives no entry, because a false denial would accuse a user. A caller that the mount cannot trace or model gets a gap entry.

## A full disk

Opens add entries without bound. Refusing them would break the promise that reads continue on a full MDS disk, so they are counted between two gap entries.

## Purged names

Operator commands were first recorded with their paths everywhere. `operator/purge-keeps-file-name` then found a patient's name in a backup after its purge,
in a cluster without an audited tree. The commands of the trash now keep their paths only where they overlap an audited tree. A hash of the path was rejected,
because a name can be guessed from it.
