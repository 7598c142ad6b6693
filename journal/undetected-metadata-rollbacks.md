# Rollbacks of the metadata that no log witness revealed

**Found by** the review of the [log witnesses](change-without-log-witness.md). In each case the MDS answered `ENOENT` for a saved directory.
Each script in `mds/` failed 2 of 2 runs before.

| Script | Cause | Fix |
|---|---|---|
| `late-detection-hides-metadata-rollback` | Once one of two domains was known to be down, the changes that had already run were acknowledged with one witness. | No change is acknowledged without a quorum. |
| `rollback-of-three-members-is-served` | Three members waited for no witness, and half of the domains confirmed them. | They follow the rules of a single member. |
| `old-data-disk-confirms-old-metadata` | The first quorum that answered confirmed the MDS, although a running server knew better. | A start waits until each witness has answered or failed. While four domains are healthy, a change goes to three. |
| `server-declared-dead-online-confirms-old-metadata` | The server left the quorums before it had stored that. | The command gives it the position. |

No other path acknowledges a change: NFS replies and the operator's changes both wait in `acknowledgment.go`.

## Reads beside an unacknowledged change

An exact rule had been given up because [held replies blocked reads](log-witness-blocks-reads.md). These rules now prevent that:

- Held replies take at most half of a session's slots. A further change gets `NFS4ERR_DELAY` before it runs.
- Once the quorum is known to be lost, the SEQUENCE of a held request gets `NFS4ERR_DELAY`, which acknowledges nothing and keeps the request's identity.
  The Go client then lets other batches pass it. After a restart it recovers its session while it keeps asking on the old one.
- That wait extends the lease, grace, recalls and reserved grants of the waiting client alone, and only while it keeps asking. The first version extended only
  recalls. The checker then found discarded writes after the loss of a domain, in 1 of 4 runs. `TestWithheldReplyExtendsReservation` covers the inferred cause.
  A Linux host also lost its locks, and then still did in 3 of 10 runs because its reconnection dropped the extension (`TestWithheldReplyExtendsGraceAcrossReconnection`).

`TestUnacknowledgedCommitsBlockNoReadAndCauseNoError` and the three scripts `mds/held-*` cover them, and `TestChangeReachesThreeOfFourDomains` the third domain.

## Cost

None of it was timed.

- With three members, each change and commit waits for one more round trip and sync. With four domains it takes the third fastest server instead of the second.
- Three members that all start while witnesses in two domains are down wait for one of them, or for the operator.
- A start beside a witness that hangs takes about 1.1 s longer.
- A Linux host with over 32 changes in flight repeats the further ones after 100 ms, and a Go client with over 64 after about 1 ms.
- Linux recovers from a restart only when all its slots are free (`nfs4_begin_drain_session`). Every reply that frees the slot either acknowledges
  the change or makes Linux run it again. So a host with such a change waits for the other domain if the MDS restarts too:
  `linux/held-reply-blocks-linux-after-restart` is an expected failure.
- So did a FUSE mount whose SETATTR shared a request with a commit, as the independent test of this fix showed (`mds/held-attribute-change-blocks-fuse-mount`).
  With only two domains the MDS now makes it send the SETATTR alone, which takes one more round trip and sync.

## What no rule can detect

Saved data must be readable after a crash of all nodes with one data server down. Each of these states is identical, on every running node, to such a crash.

| Expected failure | State | The crash that gives the same state |
|---|---|---|
| `mds/old-host-serves-without-other-domain` | The disks of the MDS and of domain A are from time T, and B is down. | All nodes crash at T, and B stays down. |
| `mds/dead-server-confirms-old-metadata` | B failed at T and was declared dead. The MDS's disk is from T, B starts, and A is down. | All nodes crash at T, and A stays down. |

With three domains, the first also needs the third to have learned nothing since T. The second would be prevented only if no change were
ever acknowledged after the loss of a server, so that it could never be replaced. In both, the MDS stops when the missing server returns.

## A running witness missed its retirement

`mds/server-declared-dead-online-confirms-old-metadata` failed once in CI, and in 4 of 464 parallel runs. In one of the four, the old metadata was served.
A set retires without its dead witnesses, so `set-server-state dead` could return before such a server, still running, had stored that entry.
Stopped at once, it later confirmed the old image. The retirement now waits up to 1 s for it. An unlimited wait would block beside a hung server.
A server that misses that second is like one that was down when it was declared dead, which is outside the fault model.
`TestRunningWitnessThatIsDeclaredDeadStoresItsRetirement` fails without the wait. This change followed the [final check](promise-check.md).

The other three failures, and probably that of CI, are safe: the old MDS replays the entry from that witness and then waits for the new one. The script
requires the report of an old disk instead, so it still fails in that way, in 4 of 745 runs with the fix. None of them served old metadata, which at that rate proves little.

That wait is the right result, and the script was wrong. After the replay, the member has every entry that the running witness knows of. Its disk then equals that of a
member which crashed just after that entry, and which must not be called old. Only the other witness can tell. The script now accepts that wait if the log shows the replay, starts the
other witness, and requires a stop or the current metadata. It still fails for any old answer.
