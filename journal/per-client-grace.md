# Per-client grace

## Problem

With one grace period for the whole server, one dead client stops 1,199 live ones for 90 s after a
restart. RFC 8881 §8.4.2.1 lets a server grant new state earlier if its durable records prove that
no reclaim can conflict. The question is how little has to be durable for that proof.

## Options

Only the last one was built; the first three were rejected by reasoning.

| Durable | Consequence |
|---|---|
| Client records only | Any lock could conflict with a reclaim, so all locks wait for the dead client. Workflow engines and SQLite stall for 90 s. |
| One flag for each locked file | Cheap, but one dead client's lock blocks every range of a shared file. |
| All opens, locks and denials | Exact, but each open and close of a reference file waits for a commit. |
| **Locks and denials, not plain opens** | A plain open conflicts only with a denial, and POSIX clients set none. Reading costs no commit. |

The chosen option has one record for each client and file. Two things can conflict with a plain
open that the server has forgotten, and both wait until no client is in grace: a new share denial,
and the deletion of an unlinked file. Files created since the restart are exempt, which their IDs show.

## When the client record is written

The obvious moment is CREATE_SESSION, and it is wrong. A client that lost its lease reconnects and
gets a record. If the server restarts before the client has tried to reclaim, that record lets it
reclaim a lock that another client has held in the meantime (RFC 8881 §8.4.3). The record is
therefore written at the first RECLAIM_COMPLETE. Its removal is submitted before the client's state
is released, and batches commit in order, so no extra wait is needed.

Completing a later reclaim writes nothing. A reclaim storm needs no commit from these packages, and
a second restart puts every recorded client back in grace. The old lock record stays until
RECLAIM_COMPLETE, for the same reason.

A reclaim may name a lock that is not in the record: the LOCKU was executed and its reply was lost.
Refusing it would give the application an I/O error, so it is granted unless it conflicts.
A reclaim checks no file permission, because a mode change does not affect a file that is open.

## Time

Leases and grace count ticks of at most 0.5 s, not wall time. After a pause of the server, the first
tick therefore expires nobody. A request sets a flag instead of reading the clock, and a request in
progress, including its wait for the disk, holds the lease.

The first version had one fixed deadline. pynfs REBT5 starts 42 reclaims 5 s before it, and the
server revoked the client halfway through. An idle Linux client can notice a restart 60 s late, so
this can happen in production. Each reclaim now moves that client's own deadline to at least 5 s
ahead, up to two periods in total. Lease renewals do not, so a stalled client still expires.

REBT5 later hung with a Python `ValueError`, twice. The first guess was a race in pynfs. In fact the test
leaves a connection without a session idle for 85 s, and the connection limits close it after 30 s. That
limit stays, because Linux and the Go client reconnect. With a reconnection after its sleep, REBT5 passes.

## Measurements

`go test -bench ReclaimStorm ./internal/mds/nfsserver`: every client reconnects, reclaims 21 opens
and completes, with a cold inode cache. Clients and server share one process and use in-memory
pipes, and the layout manager is a fake. The machine had 32 cores and a load average of 12 to 22
from other work. Runs alternated; each figure is the mean of two restarts.

| Client table | 1,200 clients, 25,200 opens | 6,000 clients, 126,000 opens |
|---|---|---|
| One `sync.RWMutex` | 255, 282, 289 ms | 1,395, 1,629, 1,365 ms |
| `sync.Mutex`, with lock-free queries | 120, 117, 99 ms | 487, 389, 452 ms |

The wrong guess was that a read lock for each reclaimed open is free, since the critical sections
are a few map operations. The mutex profile showed EXCHANGE_ID, CREATE_SESSION and RECLAIM_COMPLETE
queued on that lock. The likely cause is that each writer waits for the readers admitted before it,
which are behind thousands of other runnable goroutines.

`go test -bench Sequence ./internal/mds/session`: SEQUENCE with its reply cache takes 70 ns on one
core and no allocation, and 8 cores reach 95 million a second.

## Grace across several restarts

Each restart gave a dead client a new period. Its record now holds the grace time for which it has been absent, and
CREATE_SESSION clears that. Only whole steps of a ninth of the period count, each within one term. Counting every tick
was rejected: an MDS that crashes every few seconds would use up the grace of a live client that is backing off. A
client that reconnects within the first step causes no write, so a reclaim storm still needs no commit.

The terms add up to a whole period, but the last can be 10 s, which is less than the lease that RFC 8881 §8.4.2.1 requires. An idle Linux
host renews every 60 s and could miss them all, so it gets a whole period in each term again. A dead one therefore delays its files after
each restart. The Go client renews every 5 s, which is less than a step, and keeps the continued period.

## Missing reclaims of live clients

Three mounts with 32 writers each ran through 12 restarts. The table counts the intents filed as missing reclaims.

| Load | Before | After | Cause |
|---|---|---|---|
| Writes, creates and renames | 8 | 0 | The restart lost the reply to an OPEN with LAYOUTGET, so the client knew no file to reclaim. |
| The same, and each new file is reopened and closed without a write | 421, with the first fix | 0 | A reopen raced with the delayed close. The client ignored that grant, and closed without a return. |

In the first case the client retransmits the request on its lost session, which proves that it never had the layout. The
replay record of the OPEN names the client and the file, and the MDS returns the intent at RECLAIM_COMPLETE. In the
second, the intent now records the close. Ending the layout at the close was rejected, because the reply to a LAYOUTGET
can still be on its way to a client that reopens the file.
