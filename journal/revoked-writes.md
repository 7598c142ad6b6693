# Writes of a revoked writer on an unfenced mirror

## Problem

A file is on A and B. The MDS cannot reach B, revokes the writer with a fence on A, and goes on with A and a partial
mirror C. The writer can still reach B. It saves nothing, but its bytes replace saved bytes there. If A is lost before
the repair completes, B became the source or the base of a composite, and those bytes entered the file with no error.
The same happened if A only restarted, because B then had more writes.

The simulation allowed this: a block could hold any write after its latest saved one. It now also fails if the file
holds a write that reached its first store after its client was revoked and another client had a layout.

## Options

| Option | Result |
|---|---|
| Wait for A until it is dead | Built earlier. It closes only the case in which A returns. |
| A data server accepts writes only under a lease from the MDS | Not built. It prevents the writes, but every MDS outage longer than the lease would stop all writers and cause error reports and repairs of clean files. |
| A digest of each block, stored on C at the first pause | Not built. That is 40 MB for a file of 20 GB within a pause of 400 ms, and a new structure in the object store. It does not cover a file without a partial mirror. It gives EIO for a block that B merely lacks an unsaved write to, although B has that block's saved data. |
| One digest of the whole object | Not built. A server that dies under a writer nearly always lacks a write, so nearly every such mirror would fail. |
| **A baseline in the file's record** | Chosen: 8 bytes for each mirror, 44 more while it is exposed, and no call. |

## Design

The revocation marks each unfenced mirror as *exposed*, with the time. The next source gives it a baseline: length,
digest, write epoch and write count. The next fence of the mirror ends the exposure, unless its content differs from
the baseline and it has either more writes or a write after the revocation. It then stays a copy target, but is no
source, no part of a composite and no donor of damaged blocks.

If the repair needs such a mirror, the bytes that were overwritten exist nowhere, and no rule can choose for the user.
The repair blocks and `status` names `mirrorfs accept-unsaved`. Nothing is deleted, so a returning A still wins.

The baseline is taken from the source, not at the revocation. A fenced mirror whose server has restarted may hide a
rollback, and the exposed mirror's additional writes may then be saved ones.

## Locks

A lost client's locks were free before its fence. With the MDS cut off from both mirrors, another client got the lock,
and the old holder's writes then succeeded. Only reads were affected, because a write layout waits for the fence.

| Option | Verdict |
|---|---|
| Release the locks after the fence | A restart drops the locks of a client without a record, and the window opens again. |
| GETATTR waits for the fence | Kept, because it also corrects `stat`. It does not wait if no mirror is reachable, and it relies on the client's revalidation. |
| LOCK, and an OPEN that denies writes, get NFS4ERR_DELAY | Chosen. |

The check runs under the lock of the file's open state, and layouts are revoked before locks are released, so no release
can overtake it. The delay ends at the choice of the source, not at the fence: that choice can change the content and
the size. `Record.HasUndecidedWrites` is durable. A first version kept it in memory, but a blocked repair leaves memory,
so a lock on a file without a spare server could have been delayed forever. While no mirror can be the source, a lock
waits like a write, even a non-blocking one.

## Limits

- The whole file waits, although only some blocks are affected.
- A write that was in flight at the revocation and reached only B also blocks the file.
- If B lacks as many of A's writes as it has of its own, only the time reveals them. Writes within the lag of B's clock
  behind the MDS's are then missed.

## Results

In 20,000 schedules, 27 late writes reached a store and a plan was blocked by revoked writes 14 times. The simulated
operator accepts only after a real loss of data, so every other schedule must converge without it.

Independent faults did not reveal the old behavior in 100,000 schedules. `TestRevokedWritersKeepInvariants` therefore
combines a paused writer, a cut store and a later loss. Without the check, 10 of its first 100,000 schedules violate the
invariant. With it, none does.

## The overwritten bytes were lost ([fixed later](revoked-overwrite-loses-saved-data.md))

The review of known limits lists this as a broken promise: a saved write must survive the loss of one server. No fix was built. These were examined:

| Option | Why it is no fix |
|---|---|
| B accepts writes only under a lease from the MDS | A write that reaches only B while B is still connected has the same result. `TestSavedDataSurvivesOverwriteOnUnfencedMirror` shows that order on real processes. |
| Accept B's writes from before the revocation without the operator | The next lock holder may already have read the bytes that they replaced, so that would be a wrong answer in place of a wait. |
| Count equal write counts with different content as a revoked write | It narrows the undetected case but leaves B with fewer writes, and it blocks mirrors that differ only by a truncate. |

B overwrites in place, so after A's loss the saved bytes exist nowhere. A fix must keep each overwritten block on the data server until the MDS has
recorded a later commit. That needs a second version of a block in the store's index and cleaner, its space accounting, and a commit position
from Linux, which sends none.
