# Where the nightly run's time goes

The nightly run at the lab's counts, at 130da974, on one virtual machine with 32 AMD EPYC cores. **tmpfs stands in for separate disks**, and 105 processes stand in for the lab's
machines. No separate machines were available. Other tenants took under 0.2% of the CPU time.

```sh
TMPDIR=/dev/shm bench/nightly_phases.py --clients 1200 --open-files 25000 --data-servers 90 --mds-members 3 --grace-period 15s --duration 15s --rate 60000
```

## The table

This is the run with the median stall, of three. **It took 31.4 s, and the limit is about 26.2 s.** The cells of each role are CPU seconds in user mode / in the kernel / of threads that waited for a core,
over the whole phase. With tmpfs, the kernel's share is mostly the network and the copies to memory, which were not separated. No time was spent waiting for a disk.

| Phase | Seconds | Limit | Clients | Data servers | MDS members | Idle cores | Half; 90%; last of the clients, in seconds |
|---|---|---|---|---|---|---|---|
| Start of the servers | 1.8 | 0.2 | | 1.4 / 1.1 / 1.9 | 1.5 / 1.8 / 2.4 | 86% | No client runs. |
| 25,000 opens, and 2 s of load | 4.7 | 4.1 | 20 / 20 / 35 | 16 / 18 / 39 | 23 / 9 / 16 | 28% | Opens: 1.41; 2.05; 2.13 |
| Load | 5.6 | 5.6 | 29 / 28 / 42 | 22 / 20 / 27 | 7 / 2 / 9 | 17% | All write for a fixed time. |
| Restart, and the rest of the load | 7.4 | 7.4 | 38 / 34 / 60 | 30 / 28 / 43 | 45 / 14 / 24 | 17% | Each client's longest write: 0.62; 0.80; 1.15 |
| Closes, grace and repairs | 8.1 | 7.5 | 4 / 4 / 8 | 13 / 8 / 19 | 9 / 5 / 7 | 82% | Closes: 0.22; 0.48; 0.50. The dead client's files: 15.1 after the kill |
| Check of every byte | 3.3 | 1.4 | Not sampled | Not sampled | Not sampled | 57% | 0.84; 1.33; 1.45 |

A write with its commit took 42 ms at the median and 0.51 s at the 99th percentile. The live clients had all reclaimed 0.40 s after the start of the new term, by the MDS's clock. Samples of `status`
found under half of them done at 0.21 s after the kill, and 97% at 0.44 s.

**The limit.** The load is an open loop of 15 s, and the dead client's grace period ends 15 s after the kill at 7.5 s. So the load, the closes and the repairs cannot end before 22.5 s. For the start, the opens
and the check, the limit is their measured CPU time on 32 busy cores, so it assumes no cheaper code. The figure that can improve is the stall. By estimate, 25,000 reclaims at the 20 µs of
[a batched commit](../docs/performance.md#metadata-server) need 0.5 CPU seconds, or 0.06 s on a member's 8 threads, after the election. The reclaims took seven times that, and the longest stall 20 times.

**Why the last ones were last.** The dead client's files wait for its grace period, by design. Each process of the benchmark opens, closes and checks 32 clients at a time, so there the last are those that it starts last.
After the restart, the stall beyond the reclaims is backlog: writes to one file cannot overlap, and their schedule does not pause. Which clients had the longest writes was not traced. A saved write costs about 320 µs of CPU time,
half of it in the clients, which leaves little to catch up with. The machine is busy rather than waiting. When other tenants took up to 13% of it, at 96f6cf01, the stalls were 2.2 to 5.6 s.

## The cost of the fixes since 4edff959

Runs alternated, and are listed in order. None had a wrong byte, an error or a needless repair. The fixes take about 1% more CPU time, and the other differences lie within the noise.

| Nightly run | 4edff959 | 130da974 |
|---|---|---|
| Saved writes/s, of 4 KiB with one commit each | 59,464; 59,819; 59,816 | 59,741; 59,770; 59,742 |
| 99th percentile, s | 1.18; 0.57; 0.51 | 0.60; 0.49; 0.51 |
| Longest stall, s | 2.52; 1.20; 1.07 | 1.38; 1.12; 1.19 |
| CPU seconds of the whole run | 642; 570; 567 | 577; 576; 576 |

An earlier series on a busy host gave stalls of 12.3, 4.2 and 2.9 s for 4edff959, and of 5.6, 5.3 and 2.2 s for 96f6cf01.

At d3726490, three more alternating runs gave stalls of 1.3 to 1.5 s against 1.2 to 6.0, and 579 to 586 CPU seconds against 567 to 648. While another mount has a file open with `O_RDWR`,
each overwrite through FUSE now waits for its commit: 1,000 of 4 KiB took 1.4 to 1.5 s against 0.16 to 0.18. Without that mount they were unchanged.

At 40dc6b5e, all six runs passed their checks. The processors waited for their host for 13, 65 and 2 s in the runs of 4edff959, and for 61, 8 and 2 s in the others, so the last ones are the most comparable.

| On tmpfs | 4edff959 | 40dc6b5e |
|---|---|---|
| Nightly run: saved writes/s | 59,144; 58,285; 59,799 | 59,450; 59,800; 59,823 |
| Its 99th percentile, s | 2.49; 2.26; 0.57 | 1.23; 0.53; 0.43 |
| Its longest stall, s | 4.76; 4.16; 1.25 | 2.39; 1.24; 1.04 |
| Its CPU seconds, without the host's overhead | 618; 521; 520 | 535; 524; 527 |
| FUSE: 20,000 cached reads through `O_RDWR`, s | 1.14; 0.93; 0.78 | 1.09; 0.86; 0.90 |
| FUSE: 200 SQLite transactions, s | 4.43; 4.12; 3.49 | 5.04; 4.30; 3.92 |

SQLite was 4 to 14% slower in each pair.

The next candidate was 92ce3a9d with [an attempt at torn appends](buffer-fault-splits-append.md) that was not kept. All six runs passed their checks. The processors waited for their host for 93, 45 and 83 s in the runs of 4edff959, and for 73, 43 and 32 s in the others, so the shorter stalls show no gain.

| On tmpfs | 4edff959 | Candidate |
|---|---|---|
| Nightly run: saved writes/s | 47,618; 59,726; 57,884 | 59,138; 59,685; 59,729 |
| Its longest stall, s | 11.01; 2.58; 4.49 | 4.55; 1.76; 1.70 |
| CPU seconds of the whole run, as the host measured them | 648; 587; 573 | 598; 600; 590 |
| FUSE: 200 SQLite transactions, s | 4.38; 4.12; 4.08 | 4.52; 4.56; 4.09 |
| FUSE: 20,000 appends of 100 bytes through `O_RDWR` with `O_APPEND`, s | 2.96; 2.71; 2.74 | 2.82; 2.87; 2.64 |

These are seconds through one FUSE mount, on tmpfs. Other tenants starved the first three of the six runs, so only the last of each version is comparable.

| Workload | 4edff959 | 6428ef1b |
|---|---|---|
| 20,000 cached reads through `O_RDWR` (`bench/single_process.py`) | 0.92; 2.29; 0.90 | 3.10; 0.97; 0.86 |
| 200 SQLite transactions | 4.33; 11.53; 3.97 | 11.41; 4.05; 3.92 |
| 256 MiB stored through a mapping, and closed | 2.14; 0.92; 0.59 | 1.38; 0.70; 0.75 |
| `replicate` after 100 changes among 50,000 empty files | 0.26; 0.23; 0.17 | 0.40; 0.31; 0.29 |

A first attempt at that comparison timed out, because it replicated the large sparse files of `bench populate`. It showed [a bug in long replications](replicate-trusts-destination.md).
The relay of a direct Linux host's `O_RDWR` descriptors was not timed.
