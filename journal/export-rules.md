# Export rules: storage, live changes and subtrees

**Problem.** Each member read the rules at its start, so a new instrument needed three edits and three restarts, and got the whole namespace.
Except where a number is given, the options were compared by argument.

## Stored rules beside configured ones

| Option | Result |
|---|---|
| Import the configuration once | A later edit of the file would do nothing, which breaks the documented procedure. |
| Apply the difference between successive configurations | With unequal files, two failovers bring a removed rule back. |
| **Stored changes override the configuration, by network** | Chosen. The result depends on no history, and `export list` names the source. |

Only the leader reads the store, so followers no longer filter. A gateway filters only if it has its own `export` setting.

## Connected clients

A connection whose verdict changes is closed, so no request pays for a lookup. That alone leaves a demoted host its locks, its cached
permissions and its data server handles. Ending the lease removes all of these with existing code, at the price of the locks on files
that the host may still use. Read handles have no owner, so all expire, but only if someone has lost a right to read.

That expiry first shared its watermark with the tombstones. It then also refused other hosts' first writes to new files, which were repaired
for no reason. The probe now has two watermarks; the earlier field is the higher one, so a data server of the third release still expires the reads.
A revoked client can acknowledge no callback, so the command waits for one cache lease of 100 ms before it returns.

## Subtrees

| Option | Result |
|---|---|
| Sign each filehandle for one subtree | No walk, but a directory that is moved out stays reachable, and callbacks need a handle for each client. |
| Bind the rule to an inode | A configured rule can precede its directory, and the stored ID would disagree with the text. |
| **Resolve the path and walk the ancestors at each PUTFH** | Chosen. No state, and hosts without a path pay nothing. A confined host loses the inline path of commits. |

- A deleted file has no parent. Admitting all of them would open others' deleted files during a grace period, so the orphan record now holds the last directory.
- Refusing an open file that was moved out would also refuse its commit and its CLOSE. It stays reachable, without new rights.
- A replay record covers only opcodes, so a replay's filehandles are checked too.
- The Go client sends PUTROOTFH with RECLAIM_COMPLETE. With a removed root it could never have finished a recovery, so it now completes without one.

Independent tests found three wrong assumptions:

| Assumption | Result | Now |
|---|---|---|
| NFS4ERR_STALE is a clear error. | A FUSE mount took the directory for removed, and listed it as empty. `RemoveAll` succeeded. | Go and FUSE clients get NFS4ERR_MOVED for a directory, and give `ESTALE`. The third release would take NFS4ERR_FHEXPIRED for a removal too. |
| A check at each PUTFH covers every call. | Cached names and idle opens need none: 108 opens in 25 s read a file that had left. | A confined client watches the boundary of its root and of each ancestor. A rename across one discards its cache, by a gap in its stream. Doing that at every rename of a directory would penalize the host's own jobs. |
| The last directory places a deleted file. | After `rm -r` and a restart, a reader got `ESTALE`. | A confined host's removal makes the file's opens durable. Storing all ancestors would cost every host a walk for each removal. |

## Runs

On one busy machine, once each: `bench nightly` (20 clients, 1,000 writes/s, 15 s) beside about three rule changes a second, which closed its
connections and expired its read handles, had no error and a longest stall of 53 ms. `bench tasks` on a confined mount had no error
through a restart of all three members. The cost of the ancestor walk is not measured.
