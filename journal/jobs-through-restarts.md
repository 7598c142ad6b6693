# The nightly load with jobs on mounts, through repeated restarts

The benchmark's clients only create, write, rename and delete, so it missed that a restart during a truncate made a mount serve old bytes.
`TestJobsAndNightlyLoadSurviveRestarts` adds [jobs on FUSE mounts](../docs/benchmark.md#jobs-on-mounts-through-restarts).

**Its first version proved nothing.** It passed 3 of 3 runs on the fourth release, which has that bug. Three things were changed together, after which that release failed 3 of 3 runs with old bytes in a transfer.

- The jobs spent their time in the queue of the common lock. Only one in eight now takes it.
- A kill rarely fell between a change's entry and its reply. The followers are now paused for 200 ms before all members are killed.
- All readers had `O_RDONLY`, which the mount's guard protects. Half now have `O_RDWR`.

The load's 1,200 clients are Go clients. As many mount processes were not tried.

## Runs at the lab's counts

All had `--rate 6000`, on tmpfs and 32 cores at load averages of 150 to 350. The rate of 60,000 was not run.

| Version of the test | Result |
|---|---|
| The first | Passed, with 4,151 saved writes/s and 4 restarts. It waited for its slow jobs, so probably only one restart fell within the load. |
| With at most 10 s of waiting for the jobs | The test itself failed, because one status call timed out. It now repeats that call. |
| The present one | Passed: 10 restarts, 7,354 steps of 128 jobs, and 1,020 saved writes/s. |

In the first run, 6 of the 1,200 clients left their records at the MDS when they closed, so later grace periods waited for them. `Close` gives the MDS only 1 s to release the lease.

## Grace waited for clients that had exited

A run of CI failed with `2 clients in grace` after the load, and 1 of 5 runs with random pauses did so with 3. On a slow machine the load of 8 s ends before the fourth restart,
so the benchmark's clients close during one. They cannot have been the mounts, whose jobs had each run a step since the last restart.

- A named client [did not recover its session to end it](unmounted-client-evicts-successor.md). It now does.
- No client can release its lease while the MDS is down, and `Close` gives up after a second of that. The MDS must then wait for its whole grace period of 90 s, but the test waited for 60 s.
  The test now evicts the clients of the benchmark after its process has exited. The mounts still have 60 s.

A longer wait was rejected, because it would also pass if a mount never finished its reclaim.
