# Locks that outlast their lease

## Problem

A network outage of 120 s beside a lease of 90 s gave `EIO` to all 18 jobs that held a lock, although nobody had asked for those locks.
Jobs without locks continued. Linux's own server keeps an expired client's state until a request conflicts with it.

## Options

| Option | Assessment |
|---|---|
| Keep the client and its session until the first conflict, as Linux's server does | Not built. It would replace the record of expired opens. But layouts, write intents and quota reservations must still end with the lease, so a client would return to a live session without them, a state that neither client handles today. Each consumer of opens (pushes, `ETXTBSY`, quotas of unlinked files, size refreshes) would need its own conflict rule. A failover during the outage would still lose the locks, and dead clients would hold every grace period open. |
| Let the client take its locks again after its return | Wrong: another client can have locked, written and unlocked meanwhile. Linux refuses to by default. |
| **Expire as before, keep the locks as durable records that deny nothing, and accept their reclaim late** | Chosen. Both clients already send reclaims after an expiry, because they cannot tell it from a restart. No client or protocol changes, fencing and repair are untouched, and the same code covers a missed grace period. |

The choice extends the record of expired opens instead of replacing it.

## Details that matter

- The records belong to the hash of owner, verifier and principal. By owner alone, a second host with the same name could stand in for the first.
- A late reclaim must be covered by the record. A client that expires again in the middle of its reclaim holds only some of its locks on the server.
- `F_GETLK` ends a conflicting expired lock too, because programs take a free lock for the death of its holder.
- Linux ends all its reclaims at the first `NFS4ERR_NO_GRACE`. A client with expired locks therefore gets `NFS4ERR_RECLAIM_BAD` for its other files.
- The hour ends one lease after the client's `RECLAIM_COMPLETE`. It first ended one lease after its new session, so a second cutoff before the reclaim lost every lock.
- `EXCHANGE_ID` waits while the old state is being released. Otherwise a client that returns at that moment conflicts with its own lock.
- Share denials are not kept: a plain open leaves no record that could prove a conflict. If another client opens and closes the file after the expiry, the MDS has the same state as if none had,
  so a returned denial could be false. Enforcing it meanwhile would let a dead client block the file for an hour. The reclaim is refused instead, so the client knows (`TestShareDenialEndsWithTheLease`).
