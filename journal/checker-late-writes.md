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
