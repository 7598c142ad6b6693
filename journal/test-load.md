# Bounding the load of the tests

`go test ./...` runs as many packages as there are cores, each with as many parallel tests. On 32
cores that gave hundreds of server processes beside 32 emulated guests. A run at a load average of
170, part of it from other work, had five failures.

| Option | Result |
|---|---|
| `-p` and `-parallel` in `.ci/run` | Rejected: plain `go test ./...` stays unbounded, and a long package cannot use the share of a finished one. |
| One semaphore for the machine | Rejected: a stress run in one checkout would stall the tests of every other. |
| One semaphore for each `go test` command | Chosen: `clustertest.AcquireSlot`, one slot for two cores and at least four. |

A slot belongs to a test and its subtests, so a second cluster or guest never waits. The kernel tests
are a separate step of `.ci/run`.

## The failures

Load only exposed them. The changes to tests are listed in `test-change-reviews.md`.

- The repair order check took the deletion of a copy's source for a write. Slow copies made that overlap likely.
- A planted lost write also shortened a file, which another check reported first.
- A guest kernel panicked in its initcalls.
- Linux 6.1 cancelled six writes, the last 3 MiB on both mirrors, after an MDS restart. The first guess
  was a starved data server that missed its probes, but the MDS logged no unreachable server. Traces
  show that Linux drops its layout when any request reveals the restart, and that is the inferred
  cause. Nine attempts to make that recovery overlap a write did not reproduce the cancellation. In six
  of them a script's `exec` closed the inherited descriptor, which probably flushed the writes first.
- The client failed a contended append with EIO.

Repeating `bench nightly --faults ds-kill --duration 2s --rate 600` on two contended cores found two more:

- The target logged `copy_end` with the state of its object after the final sync, so a later fence looked
  like a copy that outlived its epoch. It now logs the state at the copy's last check of the epoch.
- A file that was placed on the server at the moment of its loss counted as repaired without a cause.

One guest of a later run hung in its boot, so a boot now has a timeout of its own.
