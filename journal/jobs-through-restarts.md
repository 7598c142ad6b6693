# The nightly load with jobs on mounts, through repeated restarts

The benchmark's clients only create, write, rename and delete, so it missed that a restart during a truncate made a mount serve old bytes.
`TestJobsAndNightlyLoadSurviveRestarts` adds [jobs on FUSE mounts](../docs/benchmark.md#jobs-on-mounts-through-restarts).

**Its first version proved nothing.** It passed 3 of 3 runs on the fourth release, which has that bug. Three things were changed together, after which that release failed 3 of 3 runs with old bytes in a transfer.

- The jobs spent their time in the queue of the common lock. Only one in eight now takes it.
- A kill rarely fell between a change's entry and its reply. The followers are now paused for 200 ms before all members are killed.
- All readers had `O_RDONLY`, which the mount's guard protects. Half now have `O_RDWR`.

The load's 1,200 clients are Go clients. As many mount processes were not tried.
