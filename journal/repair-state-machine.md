# The recovery state machine

## Problem

Grants, recalls, error reports, truncates, server failures and MDS restarts all change one file's mirrors, in any
order. Each combination must keep the repair order. Written as procedures ("on a report: fence, release, copy"),
every procedure would need to handle being interrupted by every other event, and by a crash.

## Decision: plan from state

`recovery.File` has no procedures. Events change the state, and `Plan` derives the next step from the state alone.
What fences and copies have learned lives in a volatile *round*; any event that could invalidate it discards the
round, and replies with an old epoch are ignored. A crash is the same as a discarded round, so restart needs no
code of its own. Repair progress needs no cursor either: the digests say what is left to copy.

## Coverage intervals instead of mirror states

The first sketch had the states complete, stale, partial, replaced, replaced-partial and target, with a separate
"lowest size truncated to since". The composite source then needed rules for each pair. They all reduce to one
fact: a mirror holds the saved writes with epochs in `[From, Until)`, once its pending cut is applied.

- Complete is `[0, now)`, partial is `[e, now)`, and a grant that omits a mirror closes its interval.
- A composite source is a chain of intervals without a gap.
- A truncate sets the cut on every mirror, reachable or not, so it never makes a mirror stale.

## Where this departs from the first plan

| First plan | Built | Reason |
|---|---|---|
| Only "may be absent" handles are valid for one data server boot | All handles are | A restart can hide a rollback. With one rule, no client can touch a restarted server before the MDS has reconsidered the file, and write verifiers stop mattering. It costs each open writer one error report. |
| A composite source is built in a new object | The partial mirrors are written over the replaced one | It copies only what was written during the outage, not the whole file. The base only gains saved data, so an interruption leaves it as usable as before. It starts only when the chain has no gap. |
| With three mirrors, no partial mirror | A target always joins the layout | Otherwise a writer that is faster than the copy keeps the target from ever catching up. |
| Contending writers go through the MDS | They take turns on the one layout, in FIFO order | An exclusive layout makes `O_APPEND` atomic across hosts; NFS WRITE through the MDS has no append. |
| Intents of writes through the MDS belong to the client | They belong to the MDS, for one write | The MDS is the writer that died. After a restart that is a missing reclaim, and the file is repaired at once instead of after the client's grace. |
| Source preference: no error before most writes | Among restarted servers, most writes first | A rollback loses saved data. A reported error concerns unsaved data only. |
| One failed write replaces the mirror | The first failure is repaired in place; a second one within a minute replaces it | A single reset connection would otherwise cost a full copy of every file that was open on it. |
| Blocks of a once unfenced mirror are checked against digests stored on the partial mirror | The whole mirror is checked against a baseline in the file's record, and waits for the operator if it fails | See [revoked-writes.md](revoked-writes.md). |

## Readers never delay a writer

A grant that omits a mirror makes existing read layouts unsafe. Waiting for their return would let one dead reader
stop a writer for a whole lease. Instead the readers are recalled in the background, and GETATTR answers DELAY to
each of them until it has returned its layout. A reader can then still read old bytes, but never under new attributes.
