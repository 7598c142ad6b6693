# Testing the promises, and testing the tests

## Problem

A test of repair order that asks the metadata server (MDS) what it did passes whenever the MDS is
consistently wrong. A test that waits for something not to happen passes whenever the fault was
never provoked. Both need an independent check.

## Decisions

- **Verdicts come from outside the MDS:** replies to clients, the bytes of each mirror over NFSv3,
  and the data servers' event logs. MDS counters are only an additional check.
- **A scripted NFSv4 client** (`harness.ScriptedClient`) sends exactly the operations of a test. The
  Go client recovers within milliseconds, so it cannot hold a state such as "open reclaimed, report
  not yet sent". P1, F1, the live load of F2 and the paused writer use the Go client.
- **Durability is observed with three members and paused followers.** SIGKILL keeps the page cache,
  so a crash cannot expose a missing sync. A leader without a quorum can commit nothing, so any
  reply or fence in that state is premature. These tests do not cover the log's own fsync.
- **Mutations are textual patches applied with `go build -overlay`.** A build tag or a variable
  would put a switch that loses data into production code. The cost is that a patch must follow the
  source, so an ordinary `go test` fails when one no longer applies. A mutant must fail with a given
  message, because a mutant that only hangs or crashes proves nothing about the check.

## Wrong guesses

- The first test of "Sync waits for a durable layout commit" passed against its mutant. The client
  was connected through a follower, so pausing the followers blocked it for the wrong reason. It now
  dials the leader. Only the mutation run revealed this.
- A writer that resumes after its lease does not always get an error. If nobody changed the file,
  the Go client rewrites its unsaved data under a new layout, which is correct. The tests therefore
  keep the resumed process away from the MDS until the mirrors have been checked, and then require
  that the mirrors agree with the result of its Sync. After another writer, that must be an error.
- A data server refuses a copy whose epoch is not the object's minimum epoch, so "skip the fence"
  cannot simply omit the call. The mutant fences at the writer's own epoch, which excludes nobody.
- Verification after close repairs different mirrors even if a missing reclaim is misjudged. The P3
  test therefore also has a file with identical mirrors, and requires a repair fence for it.

## Measurements

On 32 cores shared with other work (load average about 100), `test/promises` took 28 s on the real
disk. The 12 mutants took 76 s on tmpfs, and all were detected.
