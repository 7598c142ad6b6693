# Where the nightly run's time goes

The nightly run at the lab's counts, at 96f6cf01, on one virtual machine with 32 AMD EPYC cores. **tmpfs stands in for separate disks**, and 105 processes stand in for the lab's
machines. No separate machines were available. Other tenants took 2 to 13% of the CPU time during the load.

```sh
TMPDIR=/dev/shm bench/nightly_phases.py --clients 1200 --open-files 25000 --data-servers 90 --mds-members 3 --grace-period 15s --duration 15s --rate 60000
```

## The table

This is the run with the median stall, of three. It took 33.6 s. The cells are CPU seconds in user mode / in the kernel / of threads that waited for a core.
With tmpfs, the kernel's share is mostly the network and the copies to memory, which were not separated. No time was spent waiting for a disk.

| Phase | Seconds | Clients | Data servers | MDS members | Idle cores | Half; 90%; last |
|---|---|---|---|---|---|---|
| Start of the servers | 2.2 | | 1.5 / 1.6 / 2.1 | 2.0 / 2.2 / 3.3 | 88% | Not measured |
| 25,000 opens, and 2 s of load | 5.5 | 19 / 20 / 48 | 17 / 22 / 70 | 22 / 9 / 24 | 31% | Not measured |
| Load | 5.7 | 27 / 24 / 53 | 23 / 22 / 48 | 8 / 2 / 12 | 19% | All clients stop at a fixed time. |
| Restart, and the rest of the load | 7.3 | 29 / 27 / 77 | 28 / 33 / 100 | 38 / 10 / 37 | 18% | Reclaims: 0.42 s; 0.56 s; 0.55 s by the MDS, and 15.4 s for the dead client's files |
| Closes, grace and repairs | 8.3 | 5 / 4 / 10 | 15 / 8 / 24 | 11 / 6 / 9 | 80% | Not measured |
| Check of every byte | 4.0 | Not sampled | Not sampled | Not sampled | 57% | Not measured |

The reclaims are sampled through `status`, about every 0.14 s. A write with its commit took 145 ms at the median and 3.0 s at the 99th percentile, and the longest stall was 5.3 s.

**The limit.** The load is an open loop of 15 s, and the dead client's grace period ends 15 s after the kill at 7.6 s. So the load, the closes and the repairs cannot end before 22.6 s, and
they took 23.3 s. The figure that can improve is the stall. By estimate, 25,000 reclaims at the 20 µs of [a batched commit](../docs/performance.md#metadata-server) need 0.5 CPU seconds, or 0.06 s on a
member's 8 threads, after the election. The reclaims took nine times that, and the longest stall over 80 times.

**Why the last ones were last.** The dead client's files wait for its grace period, by design. The live clients had all reclaimed after 0.55 s, so the other 4.7 s of the stall are
backlog. A saved write costs about 310 µs of CPU time, half of it in the clients and nearly half in the data servers. That leaves little to catch up with: in both load phases,
threads waited for a core for longer than they ran. The machine is busy rather than waiting, and the stall varies with the stolen time.

## The cost of the fixes since 4edff959

Runs alternated, and are listed in order. None had a wrong byte, an error or a needless repair. The differences lie within the noise.

| Nightly run | 4edff959 | 96f6cf01 |
|---|---|---|
| Saved writes/s, of 4 KiB with one commit each | 43,251; 57,668; 58,952 | 57,822; 56,313; 59,552 |
| 99th percentile, s | 10.2; 2.0; 1.5 | 3.6; 3.0; 0.9 |
| Longest stall, s | 12.3; 4.2; 2.9 | 5.6; 5.3; 2.2 |
| CPU seconds of the whole run | 603; 557; 559 | 563; 553; 565 |
| Stolen seconds in both load phases | 55; 37; 25 | 34; 42; 18 |

These are seconds through one FUSE mount, on tmpfs. Other tenants starved the first three of the six runs, so only the last of each version is comparable.

| Workload | 4edff959 | 6428ef1b |
|---|---|---|
| 20,000 cached reads through `O_RDWR` (`bench/single_process.py`) | 0.92; 2.29; 0.90 | 3.10; 0.97; 0.86 |
| 200 SQLite transactions | 4.33; 11.53; 3.97 | 11.41; 4.05; 3.92 |
| 256 MiB stored through a mapping, and closed | 2.14; 0.92; 0.59 | 1.38; 0.70; 0.75 |
| `replicate` after 100 changes among 50,000 empty files | 0.26; 0.23; 0.17 | 0.40; 0.31; 0.29 |

A first attempt at that comparison timed out, because it replicated the large sparse files of `bench populate`. It showed [a bug in long replications](replicate-trusts-destination.md).
The relay of a direct Linux host's `O_RDWR` descriptors was not timed.
