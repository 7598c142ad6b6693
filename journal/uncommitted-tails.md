# The tail beyond the size

## Problem

After an interrupted grant, the MDS recovers the size from the source's length. If another mirror is unavailable, it cannot
tell whether that one has the tail. If it has, the writer counts the tail as final, so the size had to cover it. If it has not,
and the source is lost next, an append that was read turned to zeros or stayed in part. A restart during the copy of a
pending append tore it too. The simulation's oracle exempted the first case, and its ascending copies hid most of the second.

## Options

| Option | Verdict |
|---|---|
| Withhold the size until a second mirror has the tail | The next writer waits for a whole copy, and forever without a spare server. |
| Mark the range as damaged on a mirror that returns without it | Readers get `EIO` for data that they have read. It needs a new DS operation. |
| Never recover a Go client's size | The simplest rule, but a lost reply to a commit can then not be told from a removal. |
| **Withhold the tail, remove it before the next grant, and tell its writer** | Chosen. Only this one was built. |

The wrong assumption in the earlier analysis was that an acknowledged write must stay. It is unsaved, and its writer still has it.

## Rule

A recovered size covers only bytes that every mirror is known to hold. A completed repair makes that true for the tail. A grant, a
truncate or a lock removes it first. So does a copy of it that failed, or whose result a restart lost, for which the record has a flag.

- Under a consecutive grant, the writer repeats its records from the first that ends beyond the size.
- After another client's change the size says nothing. The writer commits its written records alone, with their epoch, and the MDS
  refuses that if it removed a tail of those grants. One epoch of the latest removal would have been smaller than the list of
  8 ranges. But a connected client whose commit reply was lost would then get an error for the next writer's tail.
- Linux and the Go client of the first release repeat no acknowledged write, so their tails keep the old rule. A Go client's
  grant after theirs waits for one verification, so that the two kinds never mix.

Reading the code showed three more ways to reveal such a tail, which no schedule had reached: an extending truncate before the choice
of a source; a mirror that was longer than the source at a degraded grant; and a reservation that expired while an outage blocked
the verification. The first two have directed tests.

A saved write costs two more comparisons in the client and 16 more bytes in the file's record. A restart without a failed
mirror takes no further step. After a failed write, its writer waits for one more round of fences. None of this was timed.

## What the tests found

- Removing the tail as soon as any writer waited failed `TestP5LayoutWaitsForReclaimOfPreviousWriter`, and removing it at every
  second choice of a source failed `TestP2ReplyAndRepairWaitForDurableEvidence` in 1 of 3 runs. Both were safe, but
  dropped data that the repair could keep.
- Seed 3173069 of workload 3 found an older fault. After a rollback, the client sent two overlapping overwrites again, was cut
  off between them, and left the older one in the file. A repeated record now takes the bytes of the later ones. That also replaced the first
  version's trimming and skipping of records. The commit in that schedule was refused needlessly, because the record named an uncompared source without its run.
  It now has both, for each server: with only the latest, a second such repair let a commit of lost writes succeed.
- `TestHostsKeepInvariantsWhenSourceOfTailFails` orders the faults and copies in both directions. With the old rule, 4 of its 4,000 schedules tear an append.

## What the oracle still allows

No exemption applies to an append. An unsaved *overwrite* that was read may still be undone if it had reached only some mirrors,
or if a disk is rolled back before the verification. It is visible as soon as one mirror has it, so preventing that needs a read of every mirror.
