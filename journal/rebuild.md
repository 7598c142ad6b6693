# Rebuild speed, progress and rebalancing

## Rebuild of an idle cluster

`BenchmarkRebuild` in `test/operations`, 6 data servers on one shared disk. Other work kept the load average between 40
and 150, so every figure is noisy and the variants were run alternately. Another job also dropped the page
cache repeatedly during most of the runs.

Large files needed no change. Rebuild against a direct-I/O copy on the same disk, in MiB/s: 704/699 before the changes
below, and 579/675, 645/879 and 633/655 with both, neither of which is aimed at large files. The limit is a copy, not
a write, because sources and targets share the disk.

Small files were limited by the 8 copies that the MDS allows for each target. Each waits for one sync, so the rate
followed the disk's sync latency.

| Variant | 4 KiB files/s, 5 runs in order | Median |
|---|---|---|
| 8 copies for each target | 1,539, 6,316, 9,367, 5,772, 9,050 | 6,316 |
| A separate limit of 128 for files up to 64 KiB | 7,674, 9,910, 7,786, 9,669, 8,957 | 8,957 |
| Also releasing the target's copy slot before its final sync | 7,198, 12,246, 8,825, 8,606, 12,839 | 8,825 |

The separate limit is kept: it does nothing for the best runs but removes the bad ones. The guess that the data server's
own 32 slots would be the next limit was not confirmed, so the third variant was dropped. 128 copies of 64 KiB are as
many bytes as 8 chunks of 1 MiB, which is what passes the throttle when budgets expire. The effect of more concurrent
small copies on client latency was not measured.

## Backlog and time remaining

The queue's index entries carry each file's verified length, so the backlog in bytes is counted with the files after
a restart and needs no read of file records. A file that has never been verified counts as 0 bytes.

The time remaining is the lower of two estimates. Files per second alone has no value during the first large copy,
and bytes per second alone is far too high for repairs that copy a few blocks.

## Finding every file of a server

The scan of a dead or draining server was remembered as one flag. A drain that was cancelled and started again between
two checks kept the flag, although files had settled on the server meanwhile. The flag is now a counter that rises at
each start of an evacuation. It is not durable on purpose: every term scans again.

A rollback was marked finished even if the server was down and its orphans were not collected. It now stays on record
until a collection completes, but no longer counts as pending repair once the files are scanned.

## Rebalancing

Placement picks the better of two random servers, so relocating through it does not converge: a mirror can move to
another full server. The rebalance chooses the target itself and records it with the evidence. It moves a file only
if the target stays at or below the source, measured against each one's share.

It uses live bytes. Used bytes include dead blocks, so a source would still look full after its moves and be emptied
further. With 200 files on 2 servers and 2 new ones, the test requires 200 moves within 5%, and none in a second run.

## Client latency during a rebuild

Other jobs shared the disk and the cores in all of the following runs, and the host took up to a quarter of the CPU
time. Single runs vary by a factor of two, and none of them confirms the target for the full configuration.

### Cause

The run is `bench nightly --faults ds-kill` with 600 clients, 12,000 open files, 60 data servers and 12,000 writes/s on
20 cores. The guess was a burst of syncs on the shared disk. It is a burst of CPU time, and it also appears on tmpfs.
Use rose from 12 to 19 cores for 0.3 s. The 434 copies cost 1.3 s, and 0.57 s of that were TLS handshakes: almost
every copy is between a pair of servers that has no connection yet. The killed process and the clients' reconnections
were not among the large entries of the profile.

The throttle had no effect on this burst, or on the repair of open files:

- It counted only bytes, but a small copy costs as much CPU time as 256 to 512 KiB of data.
- Each call may copy one chunk after its deadline. With 8 calls for each target, that alone is 20 MiB/s.
- A copy for which a writer waited was not throttled, and that includes every pause.
- The minimum rate applies to each disk, but the 90 servers of a local cluster share one.
- At a low rate, a window without a chunk reset the rate to the minimum and counted as a baseline.

### Changes

Each probe reports the throttle's rate, and the MDS spaces the starts of copies and of repeated pauses by it. The wait is
in the MDS because a writer can end it there. A pause is throttled after its first chunk, unless the server is idle.

| Variant | p99 during the repair / before it, by run | Time to full redundancy |
|---|---|---|
| Before | 3.7 (45 servers), 2.2, 1.2; on tmpfs 3.2 | 0.26 to 0.42 s |
| Paced starts, 64 KiB for each copy | 2.3, 1.6, 2.7, 1.4, 1.4 | 0.8 to 1.5 s |
| 256 KiB for each copy, and a random first start | 4.9, 1.1, 0.5 | 1.6 to 2.1 s |
| Also no wait for the first chunk (kept) | 1.4, 3.4, 8.2, 1.6; on tmpfs 0.8, 0.6 | 1.7 to 2.3 s |

Ratios below 1 have a disturbed baseline. A 40-million-file load shared the disk and 8 of the cores in the runs with
1.4, 3.4 and 8.2. Bytes copied were at most 1.03 times the bytes lost, except for 1.06 in one run with a stalled disk;
files grow between the kill and their copy. Part of the gain is that the same work is spread over a longer window.

The third variant let a writer that arrived during a throttled first chunk wait for the whole budget. The longest wait
was at least 0.42 s in each run, and fell to 0.12 and 0.21 s on tmpfs without that wait.

A peak of 0.15 to 0.5 s remains right after the kill. It consists of the recalls, fences and record changes of all affected
files, and the copies for which writers wait. A trace of the MDS shows it as time in the run queue. Delaying the recalls
was rejected: a recall is what frees a writer from a server that hangs.

Pacing the fences too, and not waking running repairs at each scan of the queue, gained nothing and was removed (commit
"Postpone the fences of files that nobody waits for"). These were the quietest runs, with 30 servers and 7,000 writes/s:

| Variant | p99 before, during the repair | Highest p50 of 100 ms in the first 0.5 s | Longest wait |
|---|---|---|---|
| Before | 33, 41 ms | 22 ms | 196 ms |
| Kept | 25, 24 ms | 12 ms | 97 ms |
| With paced fences | 17, 28 ms; 22, 40 ms | 10 ms; 11 ms | 135 ms; 125 ms |

With 12 servers, 3 GiB of closed files and 10,000 writes/s, the rebuild took 5.7 s and 7.8 s. The ratio was 3.9, and 2.1 with paced fences,
against 1.6 in one run before the changes. The first second, in which a sixth of all open files is recalled, accounts for
most of it. After that second, the p99 of each half second was 26 to 77 ms against a baseline of 42 ms in the first run.

## Idle rebuild: waits and reads

The profile showed 4.6 of 20 cores in use, so the TLS records, memory copies and checksums are not the limit and are
unchanged. The scan for a dead server's files waited for a timer of 200 ms, and now starts at the change.

| Variant | Rebuild / direct-I/O copy in MiB/s, by run |
|---|---|
| Before, while profiled | 813/956, 700/923 |
| Without the timer (kept), on a busier machine | 614/722 |
| Also direct reads on the source (commit f2fb6e4) | 971/989, 653/612, and on the busier machine 466/648, 484/577 |

The guess behind the direct reads was that readahead loads the neighboring objects of the log. It was wrong: the sources
read 1.02 and 1.01 times the copied bytes through the page cache. In alternating runs, about 340 MiB took 0.72 and 0.60 s
that way, and 0.78 and 0.66 s with direct reads, so those were removed. A rebuild therefore fills the page cache.

## Extra mirrors

The source of an extra mirror is slow because of the file's own readers, so its throttle stayed at the minimum and
delayed the copy that would relieve it. Now only the target throttles that copy, and its budget is twice as long,
because each call starts with two round trips to the busy source.

With 600 readers of 64 MiB and 24 servers, 5 servers sent data after 14 s before the change. After it, 10 did within
4 s and all 18 within 8 s. The copies still run one at a time, so a source serves at most 8 MiB at once beside its
readers. The latency of other files, and a source with a saturated network link, were not measured.
