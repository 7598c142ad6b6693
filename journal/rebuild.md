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
