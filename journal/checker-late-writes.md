# Checking late writes, reports and health

## Problem

The checker passed on a client that lost saved data. It had four gaps:

- An unsaved write could take effect at any time up to its close, so a write that was replayed over a retry's output was legal.
- No file had both appends and other changes, and no append crossed 1 MiB.
- With a lease of 4 s and a recall timeout of 2 s, a writer was revoked with a valid lease for only 2 s. The defaults give 85 s.
- The benchmark accepted any repair after a report, and the checker looked at no report.

## Oracle

| Question | Options | Choice |
|---|---|---|
| When is a write ordered? | At its save, or when its call returns | When it returns, except on Linux mounts. Only an append may still move, and only behind another append. |
| Where is an append? | Resolve all offsets from the final content, or parse each read | Each read. The final content says nothing about records that a truncate removed, and a failed last append used to discard all checks of the file. |
| Is a report true? | Compare with the injected faults, or with the bytes on the client's connections | The connections, in the checker: its faults are so dense that one would excuse nearly any report, and external faults are unknown. The benchmark has one fault and must not parse its traffic, so it uses the injection. |
| Is the health true? | Sample under load, or after it | After it. Under load, `wait` fails and some file is at risk anyway. |

Overwrites touch only a header, and truncates remove all records. That keeps each record recognizable by its content.
A read that overlaps a truncate is checked only as far as it parses. Reports of mounts are not checked, because the
checker cannot see their connections.

## Results on the first release's client

Three runs of `TestPromisesHoldUnderClientFaults` for each row, changed so that they continue after a violation:

| Cutoff load | Writes over a retry's output | Records lost beside a header update | Records lost after two revocations | Invented reports |
|---|---|---|---|---|
| 4 groups for each kind, 3 writers, probability 0.1, or 0.5 during another cutoff | 116 violations | 17 | 0 | 272 |
| 12 groups, mostly 2 writers, probability 0.25 or 0.75 | 461 | 15 | 0, 2 and 3 | 765 |

The ordering rule also failed within a second without any fault (seeds 1 to 3): that client returned from a write before it
had a layout. `availability` timed out in both of its faults, and `health` found `wait` succeeding with every mirror offline.
With a client that reports an error in each reclaim, the benchmark counted 400 false reports and 400 clean files repaired.

## Wrong guesses

- Random cutoffs would soon revoke two writers in a row. A third writer nearly always committed in between.
- The original mirrors of a file share a serial, which would reveal a replaced mirror in the event logs. Each has its own.
  A file that the lost server explains is recognized instead by a repair before its first observed layout.
- A crashed client can be replaced by connecting under its name and shutting down. If the MDS is down at that moment,
  the new client's record stays, and `wait` blocks for its 90 s of grace. The checker now evicts it.
- A short write through a mount is an error of its own. Linux returns the count of the first part if the second gets
  `EIO`, as after a pause of 9 s. The checker now calls `fsync`, and accepts the short write only as that error.
- Bounding the repairs of contending Linux hosts by their canceled writes would be tight. Four runs had 77 to 110
  canceled writes and no repair, so the bound is loose.

## Faults found in the new write path

| Run | Effect | Fix |
|---|---|---|
| `TestPromisesHoldUnderClientFaults`, 2 of 2 | After it reconnected, a revoked host read its own superseded append in place of the retry's saved data. | `7779b49` |
| Seed 9001 | A client crashed after an append of 1.5 MiB had returned. Its first 1 MiB stayed in the file. | `8a0834c` |
| FUSE seed 9003 | An open of a name that was being replaced gave `ESTALE` after the mount had been paused for 3 s. | `b84367c` |
| FUSE seed 9003 again | A revoked writer's late commit advanced the mtime of its retry's output. The first fix moved it backwards instead. | `8a0834c` and a later commit |
| Seeds 9115, 9123 | A write or close got `EIO` after one disk was rolled back and all servers restarted. | The client repeats those writes. |
| Seed 9130 | A client that only hung on a data server lost its reserved grant after a restart, and got `ErrDataLost`. | The wait for that write has a timeout. |
| Seed 9011 | A member resumed from a pause of 4 s. Another was killed 1.5 s later, and the leader restarted after another 1.5 s. The two waited for the third, because the witnesses still excluded the resumed member. | None: this is the documented limit of a peer that has missed commits. The fault now waits, with a timeout, until `status` lists the peer as caught up. |

Two failures were the checker's own. FUSE seed 9008 had the short write above. In seed 9121, an abandoned close reported a true
error 5 s later, in the next step, because another mirror was paused. The period that `evidence` examines now starts at the grant.

## Runs

| Code | Runs | Failed |
|---|---|---|
| From `8df51cd` on, 60 to 100 s, without the checks whose fixes were pending | Seeds 9001 to 9005 (9003 twice), 9007, 9008, 9010, 9011 | 9001, 9003 twice, 9008, 9011 |
| `e42c2f9`, without `health` and the mtime of cut-off writers' files | Seeds 9111 to 9134, of which 7 through FUSE | 9115, 9121, 9123, 9130 |
| The same, on 11 machines for 4 minutes, with power losses, partitions and one lost disk of each kind | Seeds 9218 to 9221 | None |
| `39d6a83` | Seeds 9300 to 9343: 20 with short timeouts, 14 with the defaults, 10 through FUSE. The four failed seeds again. | None |

The single-machine runs from 9111 on lasted 120 s, with 200 clients, or 100 through FUSE.

Errors during a pause of the MDS used to be accepted. Five runs whose only MDS fault was a pause passed without that exemption
(seeds 9351, 9353, 9357, and 9360 and 9363 with pauses of 6 s), so it is removed.

On 2 cores, 11 of 12 runs of 20 s found the planted fault that keeps appends in place beside an overwrite. The mutation tests
therefore allow up to 3 minutes.

Without the exemption for pauses, seeds 9370, 9371, 9373 and 9011 passed with 100 clients. Seed 9374 failed: a client that hung on
one data server for 5 s, and always reached the MDS, got `ErrAppendInterrupted`. The cause was unknown when this was written.
