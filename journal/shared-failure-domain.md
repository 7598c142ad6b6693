# Two copies in one failure domain

**Found by** the independent tests of the metadata server and of the operator's tools.

## Symptoms

| Trigger | Result at 573aadc |
|---|---|
| A write during a drain, while the other domain is down | `fsync` succeeded with both copies on one host, and the loss of that host lost the write. |
| A drain while the other mirror's server restarts | 13 of 16 files ended with both mirrors in one domain. |
| A canceled drain | 7 of 100 |
| A changed `failure-domain` | 16 of 60, and nothing moved them. |

In each case `status` said Healthy, and `wait` and `verify` succeeded.

## Cause

Only the choice of a new server knew about domains, and it ignored the mirrors that were down, draining or replaced. Every later
decision counted mirrors: the write layout, the recycling of a replaced mirror, the end of a repair and the count of copies.

## Fix

`recovery/domain.go` states the invariant, and all those decisions count domains. The caller now names the peers of a new mirror:
the mirrors of the layout for a writer, and the identical mirrors and the targets for a repair. Two targets may share a domain, so
that a replaced mirror that returns can still overtake a new one. `verify` compares the domains by itself. `ok-to-stop` needed no
change, because it already tests each file's servers.

A file that observes two of its mirrors in one domain records evidence. For idle files, a server's record has a durable flag that
starts a scan of its files. A changed domain, a restore and a record of an earlier format set it. `status` counts an unfinished scan as
a pending repair, and a misplaced file as at risk.

A key that stores the last scanned domain was rejected: it misses the files that were placed while a domain changed and changed back.

## Cost

- A writer waits while only one domain is writable.
- The server record has format 6. After an upgrade, the leader reads each file's record once for each mirror on a server that shares its
  domain, in the background, and `wait` returns only afterwards.

## Tests

| Test | 573aadc | Fixed |
|---|---|---|
| `mds/drain-saves-writes-in-one-domain`, `mds/repair-shares-failure-domain`, `operator/mirrors-share-failure-domain` | 1 of 1 fails | 3 of 3 pass |
| `operator/changed-failure-domain-is-ignored`, `operator/changed-failure-domain-moves-mirrors` | 1 of 1 fails | 1 of 1 passes |

`recovery/domain_test.go` has the same cases without processes. `TestSharedFailureDomainsKeepInvariants` checks both rules in 4,000
simulated schedules, and detects a mutant that counts mirrors. In one manual upgrade, a cluster of 573aadc with misplaced files completed 22
repairs without a command, and `verify` then passed for all 60 files.
