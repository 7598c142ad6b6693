# Deterministic simulation of recovery

## Problem

`recovery.File` must keep its invariants under any order of grants, reports, truncates, crashes and copies. The
process-level tests reach a few dozen orders. The faults below need three or four failures in a particular order.

## Design

`test/simulation` runs one file in virtual time, with a single seeded generator and event queue.

| Production code | Model |
|---|---|
| `recovery.File`, `clientstate.Grace`, `fencing.State`, `layoutstate`, [`writeback.State`](write-back-simulation.md), the record's encoding | Log, data servers, copies and clients; the callers of `File` in `layout`, `repair`, `filestate` and `fleet` |

Those four packages use goroutines, timers and the concrete metastore, so they are modeled call for call instead
of being run. A fault in them is out of reach. Also not modeled: writes through the MDS, the status query during an
intent, failure domains, the watermark, and concurrent writes by one client.

- A file has six blocks, each holding the ID of a write. A block may hold its latest saved write or any later one.
- A write is saved once every mirror has committed it, even without a layout commit, as after Linux's `fdatasync`.
- One store's data is lost at a time (wipe, rollback or corruption). Outages are unlimited. A dead verdict on an
  intact store is not combined with a rollback, because that gives up two stores.
- Each schedule enables a random half of the fault kinds, so that rare combinations are not diluted.
- The liveness phase has no periodic scan, so a missing wake-up fails. One writer keeps the file open throughout.

```
go test ./test/simulation                                   # 4,000 schedules, and a crash at every sync of ten
go test ./test/simulation -v -run Random -schedules 1000000 # prints the coverage counters
go test ./test/simulation -run ReplaySeed -seed 629         # prints the trace
MIRRORFS_TEST_MUTATIONS=1 go test ./test/mutation -run Mutation/simulation
```

A seed names a schedule only for one version of the code, so each fault has a scenario test in
`internal/mds/recovery`. Each of those tests fails on the code before its fix.

## Results

Seeds 1 to 1,000,000 at commit `d2cedc6`, on 4 cores of a shared machine (167 s, 660 s of CPU): no violation.
The same seeds also passed at `11e8994`.

| Counter | Count |
|---|---|
| Events | 1,160,123,123 |
| Saved writes | 33,265,775 |
| Partial mirrors in layouts | 1,250,803 |
| Stale reports | 137,436 |
| Detected rollbacks, hidden rollbacks | 129,119 and 110,304 |
| Block writes of copies that outlived their MDS | 47,537 |
| Copies that build a composite | 27,335 |

The default 4,000 schedules detect each of the 13 planted faults in `test/mutation/simulation_test.go`.

## Faults found

The first version violated an invariant in 98 of 25,000 schedules.

| Fault | Effect | Fix | Test |
|---|---|---|---|
| A composite was built from a restarted mirror while the complete mirror was merely unreachable | Saved data lost after a hidden rollback | See "Composite of a restarted mirror" | |
| A restarted mirror joined the next layout without being compared | New writes hid its rollback, and it could become the source | Omit it until it is identical | `TestRestartedMirrorJoinsNoLayoutUntilIdentical` |
| A restarted mirror never supplied damaged blocks | Permanent I/O error | It is the last donor | `TestDamagedSourceIsHealedFromRestartedMirror` |
| Nor did replaced and partial mirrors, or one that returned after the choice of the source | Permanent I/O error | Build a composite; start a new round | `TestDamagedSourceIsHealedOnceReplacedMirrorReturns` |
| A damaged partial mirror was written over a restarted source, failing forever | Writers blocked | Skip it | `TestDamagedPartialMirrorDoesNotBlockRestartedSource` |
| A replaced or lost mirror stayed outside the layout when two others were complete | It never caught up with a steady writer | It rejoins as a partial mirror | `TestReplacedMirrorRejoinsLayoutWhenTwoAreComplete` |
| A file placed for a reader during an outage | Two mirrors instead of three, for good | Each grant checks the count | `TestFilePlacedForReaderGetsItsFullMirrorCount` |
| A repair or a server restart removed unsaved bytes that a reader had seen | Stale cache under an unchanged change attribute | Increment it if the file is unverified | `TestRepairOfUnverifiedFileChangesChangeAttribute`, `TestServerRestartWithUnverifiedWritesChangesChangeAttribute` |

Two more came from reading the code next to those traces: a replaced mirror could use up every pause and starve the
partial one (`TestEachPauseCopiesToPartialMirror`), and a new mirror count of a file without mirrors was not stored.

## Composite of a restarted mirror

A and B hold the file. B stops, and comes back without its last saved writes, but with a sequence number that no
probe contradicts. The writer has continued on A and the partial mirror C. If A is then only unreachable, the
composite of B and C lacks those writes, and the repair later overwrites or drops A. B's write count cannot reveal
this: a crash just before a write looks the same as a rollback of it.

A composite with a restarted part therefore waits until no complete mirror is expected back
(`TestCompositeOfRestartedMirrorWaitsForCompleteMirror`). If A is really destroyed, the file is unavailable until
A is replaced, declared dead or times out.

## Wrong guesses

- Keeping a restarted mirror in the layout with a "ranked second" flag looked cheaper than omitting it. It is
  ambiguous: fewer writes on the source can mean its own rollback or only lost unsaved writes.
- Incrementing the change attribute only for a damaged or restarted source left 2 failures in 250,000 schedules.
  A reader's layout from before the grant names every mirror, and the source can change during a copy.
- Two failures were in the model. It allowed a second loss before the MDS had noticed the first, and it never
  scrubbed corruption that a rollback had brought back.
- Seed 20959325 at `2a57de9` reported a read of a revoked write. The read had timed out 8.6 s earlier, and its delayed
  request reached a dropped mirror, so no client got those bytes. That rule now applies to the reads that a client
  still awaits, and as before to the content of every settled file. Its planted fault is still detected.
- The first run cost 3.3 ms of CPU for each schedule, much of it garbage collection on a tiny heap and the encoding
  of the history. A fixed heap limit, and encoding only when the file is loaded, together gave 1.0 ms.
- The first Spin model had its properties in a process of their own and five epochs, and needed over three million
  states for a counterexample. With four epochs and the assertions in the MDS's loop, the full search has 225,088.
