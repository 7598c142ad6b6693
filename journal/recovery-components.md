# The components of `recovery.File`

**Problem.** `File` had 38 fields and 245 methods, and any method could change any field. Several booleans were states of one
machine, whose valid combinations were written down nowhere.

**Design.** `File` joins six types, listed in `recovery/doc.go`. Each has pointers only to the earlier ones, so the compiler
rejects a call from mirror trust into the grant queue, or from the queue into the planner. The three intended parts (grant queue,
mirror trust and repair round) left two groups that several of them called: placement, and the uncommitted tail. Those are types too.

| Former flags | State |
|---|---|
| `hasReclaimedLayout`, `hasHolderClosed` | Two more values of `holderState` |
| `isCopying`, `isPauseOver` | `roundPhase` |
| `hasSource`, `hasNoSource` | `sourceState` |
| `isPauseOptional`, `hasSeenOutage` | `evidenceAge` |

`holderTime` meant a grant time or a deadline, and is two fields.

**Rejected without a prototype.**

- A package for each component. They share one record, which must be stored atomically, and the status of each fenced mirror. Most
  of their fields would have been exported.
- An enumeration for every flag. `reservation.willRepeat` and `isReleased` are independent, so it would only have named their four
  combinations. The same holds for `mirrorRound`.

**Check.** 1,500 seeds of each of eight simulation configurations ran before and after. The trace also had the effects, the
encoded record and its version at every flush. At first 350 hashes differed, because the trace printed the address of a time zone.
Without addresses, all 12,000 were equal.
