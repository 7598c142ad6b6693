# What the fixes since 573aadc cost

Both commits ran alternately, three times each, on an idle machine with 32 AMD EPYC cores. Figures are the median (range).
Costs in availability are in each bug's file. Those without a figure follow from the design and were not timed. Where a file names no cost, none is known.

## The nightly run, at 5589123

`bench nightly --clients 1200 --open-files 25000 --data-servers 90 --rate 60000 --duration 20s --grace-period 15s --faults mds-restart`.
None of the 12 runs had an error, a wrong byte, an order violation or a needless repair. The new medians of the p99 and the stall are within the old ranges.

| Members | Commit | Saved writes/s | p99, ms | Longest stall, ms |
|---|---|---|---|---|
| 1 | 573aadc | 59,915 | 190 (190 to 344) | 794 (609 to 1,294) |
| 1 | 5589123 | 59,921 | 223 (219 to 266) | 680 (651 to 831) |
| 3 | 573aadc | 59,864 | 418 (348 to 426) | 1,084 (879 to 1,212) |
| 3 | 5589123 | 59,843 | 406 (365 to 414) | 1,073 (998 to 1,117) |

## One process on a mount, at ab91139

Seconds, from Python on `mirrorfs up --mounts 1`. The reads are random, in a file of 64 MiB that was just read.

| Workload | 573aadc | ab91139 |
|---|---|---|
| 20,000 reads of 4 KiB, `O_RDONLY` | 0.13 (0.12 to 0.15) | 0.10 (0.10 to 0.15) |
| The same, `O_RDWR` | 0.14 (0.09 to 0.14) | **6.9** (6.8 to 11.1) |
| 20,000 overwrites of 4 KiB, `O_RDWR` | 0.93 (0.91 to 1.25) | **2.5** (2.3 to 3.1) |
| SQLite: 200 transactions | 3.4 (3.3 to 4.8) | 3.9 (3.9 to 5.4) |
| SQLite: 200,000 rows in one | 1.2 (0.6 to 1.2) | 1.2 (1.2 to 1.5) |
| SQLite: 5 scans of them | 0.17 (0.12 to 0.17) | **3.5** (3.2 to 4.1) |
| 1,000 creates | 3.9 (2.8 to 4.8) | 3.1 (3.1 to 4.6) |
| 20,000 calls of `stat` | 0.96 (0.70 to 1.17) | 1.0 (0.72 to 1.25) |
| 1,000 renames | 0.93 (0.93 to 1.28) | 0.99 (0.86 to 1.43) |

The Linux NFS client, mapped reads and the pauses of reads on a saturated disk were not timed.

## The nightly run, at 22b830f

The same 12 runs passed every check. They give no cost: in four of the six turns, the processors waited for their host for 148 to 999 s.
In the one undisturbed pair, both commits held 60,000 writes/s for the first 16 s, with 1 and with 3 members.

## The nightly run with one member, at dd6cdc4

All 6 alternating runs passed every check. In the three with little contention, the write latency and the longest stall are about twice those
of 573aadc. The probable cause is the [second sync of each change](change-without-log-witness.md).

| Commit | Wait for the host's processors, s | Saved writes/s | p50, ms | p99, ms | Longest stall, ms |
|---|---|---|---|---|---|
| 573aadc | 26 | 59,886 | 30 | 295 | 894 |
| 573aadc | 306 | 54,834 | 162 | 5,702 | 8,974 |
| 573aadc | 456 | 49,074 | 426 | 11,141 | 13,581 |
| dd6cdc4 | 8 | 59,582 | 70 | 541 | 1,541 |
| dd6cdc4 | 13 | 59,734 | 76 | 729 | 1,987 |
| dd6cdc4 | 283 | 44,516 | 877 | 13,632 | 16,073 |

## The nightly run, at ebea7b0

Every commit now waits for [witnesses](undetected-metadata-rollbacks.md), with three members too. All 12 runs passed every check.
The first turn of each commit waited for the host's processors for 116 and 14 s, and has its worst figures.

| Members | Commit | Saved writes/s | p50, ms | p99, ms | Longest stall, ms |
|---|---|---|---|---|---|
| 1 | 573aadc | 59,914 (54,132 to 59,936) | 17 (16 to 242) | 246 (213 to 7,602) | 721 (682 to 10,583) |
| 1 | ebea7b0 | 59,661 (59,532 to 59,696) | 80 (75 to 101) | 655 (524 to 1,802) | 1,773 (1,773 to 4,167) |
| 3 | 573aadc | 59,882 (59,798 to 59,890) | 26 (26 to 54) | 442 (336 to 631) | 1,035 (842 to 1,842) |
| 3 | ebea7b0 | 59,426 (59,347 to 59,577) | 91 (91 to 104) | 1,065 (1,049 to 1,753) | 2,571 (2,539 to 4,507) |

## One process on a mount, at 1e3a159

| Workload, s | 573aadc | 1e3a159 |
|---|---|---|
| 20,000 reads of 4 KiB, `O_RDONLY` | 0.05 (0.04 to 0.06) | **0.91** (0.77 to 4.5) |
| The same, `O_RDWR` | 0.04 (0.03 to 0.05) | **8.9** (8.2 to 8.9) |
| 20,000 overwrites of 4 KiB, `O_RDWR` | 1.9 (1.8 to 2.3) | 3.9 (3.4 to 4.1) |
| SQLite: 200 transactions | 2.8 (2.8 to 3.2) | 4.2 (3.9 to 4.3) |
| SQLite: 200,000 rows in one | 1.1 (1.0 to 1.5) | 1.6 (1.6 to 1.7) |
| SQLite: 5 scans of them | 0.15 (0.12 to 0.19) | **3.6** (3.4 to 3.7) |
| 1,000 creates of empty files | 1.5 (1.3 to 1.6) | 2.0 (1.9 to 2.2) |
| 20,000 calls of `stat` | 0.89 (0.70 to 1.3) | 1.8 (1.7 to 1.9) |
| 5,000 opens | 1.1 (0.98 to 1.3) | 1.3 (1.2 to 1.3) |
| 1,000 renames | 0.96 (0.91 to 1.1) | 1.7 (1.7 to 1.7) |

## The nightly run, at 1b920a3

All 12 runs passed every check. The turns waited for the host's processors for 22 to 183 s, so the figures are noisy.

| Members | Commit | Saved writes/s | p99, ms | Longest stall, ms |
|---|---|---|---|---|
| 1 | 573aadc | 59,818 (55,890 to 59,911) | 434 (201 to 6,554) | 1,375 (613 to 9,028) |
| 1 | 1b920a3 | 59,293 (51,296 to 59,673) | 1,212 (647 to 9,568) | 3,739 (1,931 to 13,053) |
| 3 | 573aadc | 59,196 (56,261 to 59,881) | 795 (721 to 5,571) | 2,147 (1,964 to 8,905) |
| 3 | 1b920a3 | 57,690 (49,119 to 58,363) | 4,588 (2,556 to 11,797) | 7,934 (5,102 to 13,937) |

## The nightly run on tmpfs, at 0fcd53b6

Three members, 15 s, three alternating runs, with the single witness set and without an audited tree. All 12 runs passed every check.
The first turn of ca1c134a waited for the host's processors for 108 s, which explains its worst figures; the others waited for 12 s at most.

| Fault | Commit | Saved writes/s | p50, ms | p99, ms | Longest stall, ms |
|---|---|---|---|---|---|
| MDS restart | ca1c134a | 59,620 (58,002 to 59,653) | 68 (68 to 130) | 565 (492 to 2,982) | 1,304 (1,149 to 5,445) |
| MDS restart | 0fcd53b6 | 59,811 (59,803 to 59,827) | 42 (40 to 46) | 479 (438 to 492) | 1,012 (962 to 1,074) |
| DS loss | ca1c134a | 59,602 (54,823 to 59,647) | 67 (66 to 195) | 360 (348 to 5,308) | 1,001 (964 to 8,114) |
| DS loss | 0fcd53b6 | 59,755 (59,706 to 59,809) | 43 (39 to 57) | 203 (186 to 377) | 768 (631 to 1,183) |

The CPU time of a turn, with its setup and check, rose by 4%, from 1,079 to 1,120 s.

## The fourth release

The third release (ca1c134a) ran alternately with fff253cb for the nightly run, and with feef278a for the mount. [docs/performance.md](../docs/performance.md) has the commands
and the new figures. These are the third release's, as the median (worst) of 3 runs, beside the new median. All 33 nightly runs passed every check.
The third release's first nightly turn waited for the host's processors for 152 s, which explains its worst figures; the other turns waited for 24 s at most.

| Nightly run | Saved writes/s | p50, ms | p99, ms | Longest stall, s |
|---|---|---|---|---|
| tmpfs, 60,000/s | 59,631 (58,286); now 59,788 | 67 (102); now 40 | 356 (1,409); now 188 | 1.00 (3.19); now 0.61 |
| The same with an MDS restart | 59,605 (53,547); now 59,789 | 80 (215); now 48 | 811 (5,571); now 549 | 1.88 (8.41); now 1.25 |
| Disk, 30,000/s, MDS restart | 29,813 (29,783); now 29,852 | 53 (64); now 30 | 385 (606); now 414 | 1.02 (1.45); now 0.92 |

The third release's quietest run with a restart on tmpfs had a p99 of 541 ms and a stall of 1.34 s, so only the gain in the p50 and the gain without a fault are certain.

| Through FUSE | Third release | Now |
|---|---|---|
| Synced 4 KiB appends/s | 25,418 (24,658) | 31,702 |
| Synced creates/s | 3,883 (3,801) | 4,740 |
| Stream write; cold read, MiB/s | 1,252 (937); 2,256 (862) | 1,352; 2,621 |
| Untar as root; without owners; `rm -rf`, s | 11.3 (14.3); 6.47 (8.65); 2.39 (3.31) | 10.2; 6.26; 2.29 |
| `cp -r`; `rsync -a`; `make`, s | 1.85 (2.08); 2.72 (2.75); 1.36 (1.66) | 1.76; 2.04; 1.09 |
| 20,000 cached reads, `O_RDONLY`; `O_RDWR`, s | 0.96 (0.97); 8.8 (10.0) | 0.88; **0.90** |
| SQLite from Python: 200 transactions, s | 4.5 (5.6) | **5.9** |
| SQLite: 200,000 rows in one; 5 scans, s | 1.3 (1.5); 3.4 (4.0) | 1.2; **1.4** |

SQLite's small transactions are about 30% slower. The cause was not profiled. Against the [second release's figures](earlier-figures.md#small-files), which were not measured
again, untar and `rm -rf` take 1.7 and 1.9 times as long, while CephFS's times are unchanged. The third release already had that cost.

### Overload and sustained load, at 78df77bd

The third release did not run. The three turns waited for the host's processors for 1,532, 1,001 and 974 s, so the rates say little about the capacity. The logs were not kept.

| Run | Saved writes/s | Stolen CPU time, % | Failed check |
|---|---|---|---|
| tmpfs, 340,000/s for 60 s | 28,317; 32,328; 41,368 | Not recorded | In the third, the MDS term went from 1 to 4. |
| Disk, 60,000/s for 20 s | 14,178; 47,381; 39,458 | 48; 11; 18 | None |
| Disk, 50,000/s for 3 minutes | 42,598 | 8 | 12 files were repaired without a cause. |
