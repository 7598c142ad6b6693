# Figures and run accounts that left the manual

The manual gives only figures of the current design. These sections are kept as they stood there, with their commands, so that they
can be measured again.

## Measured for the first release

### The nightly run

Commit 4d14f63 on one idle 32-core machine.

| Fault, offered writes/s | Stolen, % | Saved writes/s | p50, ms | p99, ms | Longest wait, s | Reclaim, s |
|---|---|---|---|---|---|---|
| `none`, closed loop (`--rate 0`) | <1 | 63,706 | 60 | 221 | 0.67 | |
| `none`, 60,000 | <1 | 59,692 | 56 | 365 | 1.51 | |
| | 15 | 54,154 | 184 | 7,275 | 10.9 | |
| | 28 | 44,466 | 754 | 13,369 | 15.7 | |
| `ds-kill`, 55,000 | <1 | 54,856 | 44 | 178 | 0.72 | |
| `ds-kill`, 30,000 | <1 | 29,918 | 27 | 70 | 0.33 | |
| | 3 | 29,899 | 29 | 78 | 0.37 | |
| | 6 | 29,922 | 32 | 84 | 0.36 | |

| Target | Median (worst) | Result and limit |
|---|---|---|
| 60,000 writes/s | 54,154/s (44,466) | **Missed** in the median; 99% of it without stolen time. The limit is CPU time. |
| p99 under 25 ms at that rate | 7.3 s (13.4); 365 ms in the best run | **Missed**, also at half the rate. A write waits for two syncs in a row on a disk that 91 logs share. |
| A sustained rate for 10 minutes | Not measured | **Not established**. A single run of 180 s saved 59,943/s with a p99 of 8.3 s, and read 12% as much as it wrote. The disk sustains 556 MiB/s on average and 335 MiB/s in slow periods, and a write takes about 10 KiB, so 60,000/s is at its limit. |
| Longest wait under 2 s when a data server is killed at peak | 0.72 s at 55,000/s; 0.36 s (0.37) at 30,000/s | Met |
| Other files' p99 within 1.5x during that rebuild | 1.04x at 55,000/s; 0.90x (0.91) at 30,000/s | Met over the 1.9 to 2.3 s of the rebuild. The p99 of all writes in the second of the kill is 1.4 to 1.6x. |
| Bytes copied at most 1.05x the bytes lost | 0.89x of 27 MB at 55,000/s; 0.97x (0.97) of 17 MB at 30,000/s | Met |

### Rebuild

Commit 87f4919 on the same kind of machine, 3 runs each, with 0.5%, 2.7% and 2.1% of stolen time.

```sh
go test -run '^$' -bench Rebuild/large -benchtime 1x ./test/operations
go test -run '^$' -bench RepairAfterDeadWriter -benchtime 1x ./test/scenarios
```

| Target | Median (worst) | Result and limit |
|---|---|---|
| Idle rebuild at 70% of the disk's copy rate | 1,294 MiB/s (740); 52%, 79% and 86% by run | Met in the median, **missed** in the first run for an unknown reason. The direct-I/O copy reached 1,428 to 1,770 MiB/s. |
| A dead writer's 1 GiB file with 16 KiB of differences: under 1 MiB copied and 64 MiB read | 16 KiB copied and 16 KiB read from disk in each run | Met |

The journal has the profiles: [rebuild.md](rebuild.md).

### FUSE, peers and roofline

Commit 93da5ba, on one otherwise idle virtual machine: 32 AMD EPYC cores, 125 GiB, one virtio disk, ext4. Every system
has 6 data servers, 2 copies, 4 mounts and default options, and the driver compares all data through another mount.
The systems alternated, each on a new cluster. Values are the median (worst) of 3 runs; MooseFS and SeaweedFS ran
once. A run lasts 4 s or 2 GiB, so these are burst rates. GlusterFS and CephFS sync what they confirm; MooseFS and
SeaweedFS do not. No run had an error or a wrong byte.

| Workload | mirrorfs | Roofline | GlusterFS | CephFS | MooseFS | SeaweedFS |
|---|---|---|---|---|---|---|
| 4 KiB append + fsync, 256 files, writes/s | 36,081 (27,862) | 213,000 | 5,907 (5,670) | 4,148 (4,120) | 5,904 | 3,816 |
| p99, ms | 17 (18) | | 74 (81) | 81 (86) | 82 | 106 |
| 64 KiB append + fsync, 256 files, writes/s | 15,079 (12,779) | 13,300 | 4,914 (4,355) | 4,029 (4,028) | 4,278 | 3,316 |
| p99, ms | 29 (33) | | 74 (97) | 81 (89) | 100 | 149 |
| Create + 16 KiB + fsync + close, 64 threads, files/s | 6,284 (5,861) | 53,000 | 2,242 (2,040) | 1,453 (1,438) | 3,458 | 3,599 |
| p99, ms | 31 (32) | | 57 (69) | 75 (90) | 35 | 55 |
| Write, 8 streams, MiB/s | 1,202 (1,123) | 833 (665) | 863 (724) | 1,058 (921) | 1,286 | 906 |
| Cold read, 8 streams, MiB/s | 2,716 (986) | 2,343 (1,825) | 1,686 (1,526) | 1,362 (1,215) | 1,416 | 1,470 |
| First stat of 20,000 entries, stats/s | 19,327 (14,052) | | 1,487 (1,314) | 1,283 (1,265) | 3,803 | 31,525 |
| `ls -l` of 20,000 entries, s | 1.54 (1.62) | | 1.14 (1.20) | 15.6 (17.1) | 4.41 | 1.99 |
| Creating those entries from one mount, s | 28 (28) | | 44 (44) | 29 (29) | 10 | 52 |
| Stolen CPU time, % by run | 0.1, 2.3, 0.9 | | 0.2, 0.0, 0.3 | 1.3, 1.8, 0.7 | 1.0 | 1.1 |

The roofline is fio's O_DIRECT bandwidth before each of the 11 runs, halved for the two copies of a write. It is an
estimate and no upper bound: the hypervisor has a cache of its own, and all five systems' median streams exceed its
write rate. Small operations reach a limit of CPU time and latency first ([journal](fuse-speed.md)).

| Target, against the best durable peer | Result | Limit |
|---|---|---|
| 4 KiB append: 5x, with a lower p99 | Met: 6.1x, with a lower p99; 4.7x in the worst run | |
| 64 KiB append: 2.5x | Met: 3.1x | |
| Create: 5x | **Missed**: 2.8x | Three syncs in sequence: the create, the data and the layout commit |
| Write: 90% of the disk, and ahead of the durable peers | Met: above fio's rate in each run, and 1.14x CephFS | |
| Cold read: ahead of all peers | Met: 1.6x GlusterFS. The first of the 3 runs was behind all peers. | The cause of that run's rate is unknown. |
| First stat: 10x | Met: 13x; 9.5x in the worst run | |
| `ls -l`: ahead of all peers | **Missed**: behind GlusterFS, ahead of the others | Two FUSE requests for each entry, because the kernel [caches no names](../docs/fuse.md#the-metadata-cache) |

As root, with `posixload` from the peer scripts (`PEERS`) on `PATH`:

```sh
go install ./cmd/mirrorfs ./bench/treecopy
fio --name=a --directory=/var/tmp --direct=1 --bs=1M --size=256M --numjobs=8 --ioengine=libaio \
  --iodepth=8 --rw=write --end_fsync=1 --group_reporting     # then --rw=read
DURATION=4s RUNS=1 bench/posix.sh mirrorfs /var/tmp/posix    # or gluster, ceph, moosefs, seaweedfs
bench/interfaces.sh /var/tmp/interfaces
```

### Interfaces

Seconds to copy a set of files between memory and the cluster, with the same commit and machine: the median (worst) of
3 runs, with under 0.1% of stolen CPU time. Reads are not cold. The Go client and FUSE columns use one thread for each
of 16 directories, `mirrorfs cp` copies 128 files at once, and `cp -r` one. The mix was not used for tuning.

| Files | Direction | Go client | `mirrorfs cp` | FUSE | `cp -r` on FUSE |
|---|---|---|---|---|---|
| 2,000 of 2 KB | In | 0.62 (0.66) | 0.32 (0.34) | 0.76 (0.77) | 5.10 (5.47) |
| | Out | 0.34 (0.36) | 0.17 (0.18) | 0.54 (0.57) | 3.35 (3.52) |
| 256 of 1 MiB | In | 0.38 (0.38) | 0.36 (0.39) | 0.40 (0.42) | 1.43 (1.51) |
| | Out | 0.18 (0.20) | 0.15 (0.16) | 0.20 (0.22) | 1.23 (1.24) |
| One of 2 GiB | In | 2.07 (2.12) | 2.34 (2.65) | 2.50 (2.64) | 3.13 (3.15) |
| | Out | 1.38 (1.38) | 1.38 (1.40) | 1.80 (1.84) | 1.77 (1.81) |
| Mix: 300 of 100 B to 16 MiB, log-uniform | In | 0.63 (0.64) | 0.47 (0.49) | 0.45 (0.47) | 1.67 (1.88) |
| | Out | 0.26 (0.28) | 0.23 (0.25) | 0.29 (0.31) | 1.28 (1.30) |

`cp -r` on a mount waits for each file in turn: three syncs to save it, or four round trips to read it. Use
`mirrorfs cp` for trees of small files; it is 16 to 20 times as fast.

Unless a section says otherwise, all nodes and clients ran on one 32-core AMD EPYC virtual machine with 125 GiB of
memory and one disk. Test suites ran beside them, with a load average of 40 to 180, so rates vary widely and are pessimistic.

### Large namespace

```sh
mirrorfs up lab --detach --data-servers 12
mirrorfs bench populate --cluster lab --files 40000000   # about 12 minutes on 8 cores
sleep 60                                                 # compactions catch up
mirrorfs down lab && mirrorfs up lab --detach
mirrorfs bench metadata --cluster lab --files 40000000 --warm-up 10s --duration 4s
```

`bench populate` writes inodes, names, mirror records and index entries with the server's own code, 1,000 files to a
directory. **None of these files holds data**: they are sparse until the commit phase writes to some. A written file
also has a digest and a length, about 20 more bytes.

`bench metadata` runs 64 clients with 8 operations each in a closed loop. Popularity follows Zipf's law with exponent 1.

| Operation | Work |
|---|---|
| Lookup | Resolves a path of four names and checks the size |
| Create | Creates and closes an empty file |
| Commit | Opens an existing file, saves one 4 KiB write on 2 mirrors, and closes it |

The table has the median and range of 3 alternating runs of a release build (`CGO_ENABLED=0`). The cluster and the clients
shared 20 cores, while builds ran on the other 12. Each run starts a new MDS process, and sends lookups for 10 s before
it measures.

| Files | 1 million | 40 million | Ratio |
|---|---|---|---|
| Lookups/s | 142,207 (130,933 to 144,308) | 101,937 (101,690 to 108,386) | 72% |
| Creates/s | 17,841 (12,865 to 19,810) | 17,026 (15,353 to 17,182) | 95% |
| Commits/s | 11,383 (9,163 to 11,549) | 9,239 (8,504 to 9,809) | 81% |
| Stall after SIGKILL under load, ms | 247 (244 to 304) | 313 (270 to 360) | |
| Peak memory, MiB | 1,292 (1,211 to 1,349) | 2,972 (2,967 to 3,017) | |
| Disk after the load, MiB | 273 (240 to 285) | 6,053 (6,045 to 6,058) | |

Lookups miss the target. At 40 million files about a third of them name a file that is not cached, and most of those
files have not been requested before, so a larger cache gains little. Each such lookup reads two blocks from Pebble
([journal](metadata-speed.md#forty-million-files)).

Disk usage is about 160 bytes for each file. Memory is bounded by the caches: 768 MiB of blocks, 524,288 inodes and as
many directory entries. The garbage collector lets the heap grow to twice its live size. The metadata fitted in the
page cache. No run had more than 40 million files; the *projection* for 200 million is 32 GB on disk.

The files of a failed server are listed from an index by server, without reading the namespace. Two seconds after
`set-server-state dead`, 21,261 files were queued or repaired at 1 million files, and 12,008 at 40 million.

### Large data server

```sh
mirrorfs up pair --detach --data-servers 2
mirrorfs bench populate --cluster pair --files 1000000 --data-files 1000000
mirrorfs bench nightly --cluster pair --rate 10000 --duration 40s    # meanwhile: node kill ds0, node start ds0
```

| One DS with 1 million objects of 4 KiB | |
|---|---|
| Start after SIGKILL under 8,900 writes/s, until `/readyz` succeeds, 3 runs | 0.16, 0.23 and 0.27 s |
| Peak memory while receiving the objects; in a start | 150 MiB; 107 MiB |
| Descriptors, with 20 clients | Up to 107. Segments and index tables are limited to 128 each. |
| Index | 168 bytes for each object |

One incompressible file of 20 GB had 2 mirrors on 3 data servers, which shared the disk. The data came from and went to
a pipe, and its checksum matched before and after the repair.

| Step, one run | Time | Rate |
|---|---|---|
| `mirrorfs cp` | 86 s | 222 MiB/s to each mirror |
| `mirrorfs cat`, before and after the repair | 40 s and 21 s | 482 and 896 MiB/s |
| Repair after a server's loss, from `set-server-state` until `wait` returns | 28 s | 679 MiB/s |
| `mirrorfs verify`, which found no difference | 92 s | 206 MiB/s from each mirror |

No DS used more than 181 MiB of memory. The file's index takes 46 MB, or 9.5 bytes for each 4 KiB block.

| *Projection* for one store | 67 TB | 100 TB |
|---|---|---|
| Index on disk | 155 GB | 231 GB |
| Segment files of 256 MiB | 250,000 | 373,000 |

Only the usage of each segment and a 64 MiB index cache stay in memory. A store with 373,000 empty segment files
and their usage records opens in 0.6 s on tmpfs, and allocates 83 MB to do so
(`go test -run '^$' -bench OpenManySegments -benchmem ./internal/ds/objectstore`). An index of 231 GB has not been opened.
At that size a random read needs an index read too, unless the page cache holds it.

### Many clients

```sh
taskset -c 0-19 mirrorfs bench nightly --clients 6000 --open-files 125000 --data-servers 12 \
  --rate 6000 --duration 8s --grace-period 6s --recall-timeout 1s --faults mds-restart
```

The MDS, the data servers and all clients shared 20 cores, and other work used the remaining 12. Each write has 4 KiB
and its own commit. Reclaim counts from the start of the new term, and the stall from the start of the operation.

| Run | Reclaim | Longest stall | Intents reclaimed | Reports accepted, rejected | Files repaired without a cause |
|---|---|---|---|---|---|
| 1 | 1.98 s | 3.7 s | 125,245 | 248, 248 | 0 |
| 2 | 1.87 s | 3.6 s | 125,246 | 248, 248 | 0 |
| 3 | 1.92 s | 3.3 s | 125,240 | 248, 248 | 0 |

In every run the reclaimed intents and the reports matched the clients' records, and no byte was wrong.

- **The reclaim meets the 3 s target, but the stall exceeds 3 s.** The killed process takes 0.8 to 1.6 s to close
  6,000 loopback connections, and its successor starts after that.
- Three runs on a busier host had stalls of 4.2 to 5.2 s, and repaired no clean file either.

[journal/restart-speed.md](restart-speed.md) has the timeline of a restart.

#### Death of 5,000 clients

Two instances of `bench nightly` shared a cluster of 12 data servers with `--lease-period 10s`, in one run. One had 5,000
clients, 100,000 open files and 5,000 writes/s, and received SIGKILL at 8 s. The other had 1,000 clients and 5,000 open
files, and offered 20,000 writes/s of 4 KiB, one commit each.

| Period | Writes/s of the 1,000 clients | Worst p99 of a second |
|---|---|---|
| 0 to 8 s: both instances saturate the machine | 8,820 | 5.8 s |
| 8 to 16 s: the queue drains | 31,210 | 7.1 s |
| 16 to 27 s: the MDS revokes the dead clients | 19,910 | 0.8 s |
| 27 to 60 s | 19,950 | 0.3 s |

The MDS fenced and compared 95,550 files in 12 s, and copied 8 KiB. The other clients had no error and no wrong byte.

### Files that many clients read

A closed file gains read-only extra mirrors. `mirrorfs explain` lists them, and `mirrorfs verify` compares them.

| Rule | Value |
|---|---|
| Smallest file | 4 MiB |
| Mirrors in total | One for every 32 clients that hold a layout, with at most 18 extra |
| Space | 5% of the raw capacity, and 1,024 files |
| Existing readers | Recalled after each new mirror, and spread evenly |
| Write or truncate | Withdraws all extra mirrors |
| Failed, restarted, slow, full or draining server | Its extra mirror is dropped, without a repair |
| Expiry | When at least half have been unneeded for `extra-mirror-timeout`, 10 minutes by default |

```sh
mirrorfs up lab --detach --data-servers 24
mirrorfs bench reference --cluster lab --clients 600 --size 64MiB
```

| Time | Servers that sent data | Share of the busiest |
|---|---|---|
| 2 s | 2 | 65% |
| 4 s | 12 | 18% |
| 6 s to 30 s | 18 | 6 to 7% |

A fivefold gain needs 10 servers. Mirrors are copied one at a time. Only the server that receives a mirror throttles
its copy.

On one machine the servers and clients share the CPUs, so the total rate does not measure the gain. On separate
machines, run `mirrorfs bench reference --mds-address HOST:PORT --clients N` on each client host and add the rates.
For the rate of two servers, add `--path /small --size 4095KiB`, which is too small for extra mirrors.

### Number of data servers

Each disk was **capped at 50 MiB/s** so that the data servers are the limit. Six clients for each DS wrote 1 MiB blocks in
a closed loop for 15 s, with commit `ca7573d` and direct connections. Each DS had its own machine, which 1 of 90 and 91 of 180 could share with clients.

For the rebuild, an idle cluster held about 512 MiB on each DS, in files of 2 MiB. Three servers were killed and declared
dead, one after the other. The time runs from `set-server-state` until `mirrorfs wait` returns. The two rebuild columns
are from commit `3fee253`, on 91 machines with one MDS member.

| Data servers | Saved MiB/s | Share of linear | Share of the disk limit | Rebuild time, median (range) | MiB copied |
|---|---|---|---|---|---|
| 10 | 233 | 100% | 93% | 2.29 s (1.56 to 2.39) | 532 to 674 |
| 30 | 693 | 99.1% | 92% | 0.83 s (0.81 to 0.83) | 530 to 574 |
| 90 | 2,086 | 99.3% | 93% | 0.56 s (0.55 to 0.64) | 534 to 556 |
| 180 | 4,142 | 98.6% | 92% | Not measured |  |

The rebuild time levels off from 90 servers, where each copies only a few files and the time includes the two commands.
The cap lets bursts of a few MiB pass. Scaling with uncapped disks was not measured.

### One file and 1,200 readers

`bench reference` read 64 KiB blocks of a 32 MiB file on all 120 client hosts, with uncapped disks.

| Time | Servers | Total MiB/s | Against two servers |
|---|---|---|---|
| 4 s | 2 | 370 | 1 |
| 12 s | 4 | 739 | 2.0 |
| 22 s | 13 | 2,110 | 5.7 |
| 28 s | 20 | 3,498 | 9.5 |
| 30 to 36 s | 20 | 3,699 to 3,835 | 10 |

Two other servers gave 237 to 267 MiB/s for a file of 4,095 KiB, which is too small for extra mirrors.

### Projections for the lab

None of these was measured at full size.

| Task | Assumption | *Projected* time |
|---|---|---|
| Rebuild a 67 TB server | 89 servers each receive 753 GB, at 200 MB/s | 1 hour |
| | At `minimum-copy-rate`, 16 MiB/s on one disk each | 12.5 hours |
| Settle 400 TB of suspect files | 25,000 open files of 16 GB, at the 8,000 files/s above | 3 s |
| | 5.3 million files of the mean size, 75 MB | 11 minutes |

Settling compares stored digests and reads no data. Only blocks that differ add copy time.

| Node | Suggested hardware | Basis |
|---|---|---|
| MDS, 3 members | 32 cores, 32 GiB, 100 GB of NVMe | The leader uses 4.3 cores at 60,000 writes/s, and 8 leave little reserve. The process needs under 4 GiB; the rest keeps 200 million files in the page cache. |
| DS | 8 cores, 16 GiB, 10 Gbit/s | A process needs under 200 MiB for each disk. Allow 0.25% of the disk for the index. |

## Measured early in the second round

### Restart

Every run of `--faults mds-restart --rate 60000`. All passed their checks. The targets of 0.5 s with one member and 1 s with
three are **missed**: few cores are free to work off the backlog of the outage.

| Members | Saved writes/s | p99, ms | Longest stall, s |
|---|---|---|---|
| 1 | 59,873 | 332 | 0.83 |
| | 59,889 | 303 | 0.90 |
| | 59,890 | 479 | 1.29 |
| 3 | 59,806 | 664 | 1.70 |
| | 59,819 | 827 | 2.02 |
| 3, with 152 s of stolen CPU time | 54,305 | 6,800 | 9.5 |

### Metadata server

Commit fb1fc1c on an idle 32-core machine, 3 runs each. The leader has 8 cores, and 1,200 clients send only metadata requests.

```sh
load() { taskset -c 8-31 go test -run '^$' ./test/mdsload "$@"; }
load -bench Commit/batch=16 -benchtime 2000000x
load -bench 'Create/batch=1$' -benchtime 500000x
load -bench 'Commit/batch=1$' -benchtime 960000x -mds-members 3 -forward -rate 120000
load -bench 'Commit/batch=1$' -benchtime 18000x -mds-members 3 -rate 4000 -follower-pause 400ms
```

| Load | Median (worst) | Leader's CPU for each |
|---|---|---|
| One member, 16 commits in each compound | 532,476/s (488,876) | 14 µs |
| One member, one create in each compound | 110,412/s (109,187) | 66 µs |
| Three members, 120,000 single commits/s through the followers | p50 6.1 ms (6.3), p99 25 ms (27) | 35 µs |
| Three members, 4,000 commits/s, one follower stopped for 400 ms of each second | Longest commit 52 ms (57) | |

The journal has the profiles: [metadata-commit-path.md](metadata-commit-path.md), [metadata-speed.md](metadata-speed.md).

The same commands on `f162bc6` were slower: 443,054, 493,832 and 403,478 commits/s, and 94,965, 104,809 and 96,398 creates/s. At
120,000 commits/s on three members, the p99 was 426, 46 and 950 ms. The two commits did not alternate and ran on different machines,
so it is open whether the code became slower. The rates fall as each run's wait for the host's processors rises: 21, 13 and 45 s.
The manual's figures for copying files are from those runs too.

## The ten-minute run on separate machines

| Commit 64b3b51, 60,000 writes/s offered | Saved writes/s | p50 | p99 | Longest stall | Without queueing |
|---|---|---|---|---|---|
| Go clients for 600 s, with the failures below | **59,971** | 69 ms | 4.5 s | 27 s; 10 s on the median host | 1.4 s |

The 1,200 clients had no error and no wrong byte. The final check read 27,960 files (8.0 GiB) on every mirror, and
104,711 more were checked before their deletion.

| Failure | Result |
|---|---|
| At 181 s the leader loses power and stays silent. It is started again 30 s later. | The longest write took 0.78 s on the median host, and 1.04 s on the worst. 26,061 intents were reclaimed. |
| A client with 20 open files is killed just before that. | Exactly 20 intents went unreclaimed. |
| 50 further clients are cut off from all servers for 20 s, until just after the power loss. | 933 reports were accepted. Their waits are not counted above. Their host could not reach one DS afterwards, so 6 mirrors went unchecked. |
| At 383 s a DS that forwards falls silent for good. A script declares it dead once `status` shows it offline. | The longest write of the median host rose from 0.37 to 0.96 s. |
| At 500 s all three members get SIGKILL and start again. | They served after 0.42 s, and every client had reclaimed after 0.71 s. The longest write of the median host rose from 2.6 to 3.1 s. |

`bench check-repairs` found **no violation of the repair order** in 1,514 repaired files, with a clock tolerance of 50 ms. No file
of the 1,200 clients was repaired without a cause.

**A leader with 8 shared cores has no headroom at that load.** Each client's busiest file is offered 13.4 writes/s, which cannot
overlap, so its queue grows once a write takes 74 ms. The fastest member was made the first leader. Under it, the p99 of the median second
was 0.25 s, and the longest stall 1.8 s. Its successor's machine was 67 to 82% busy, and as that machine's speed varied, a request spent
12 to 38 ms there. The long stalls are those periods. Physical network cards and larger members were not measured.
[journal/failover-stall.md](failover-stall.md) has the analysis.

## One machine, second and third release

The machine has 32 AMD EPYC cores, 125 GiB and one virtio disk. Figures are the median (worst) of 3 runs. Those with a restart on disk or on a warm mount
are of the third release, those on tmpfs of commit 0fcd53b6, and the rest of the second release.

### The nightly run

The [nightly benchmark](../docs/benchmark.md) runs for 20 s. Each write has 4 KiB and its own commit. No run had a wrong byte, an error,
a repair-order violation or a repair without a cause.

```sh
bench/nightly_cost.py --clients 1200 --open-files 25000 --data-servers 90 --grace-period 15s --faults none --rate 60000
fio --name=a --directory=/var/tmp --direct=1 --bs=64k --size=512M --numjobs=90 --rw=write --fdatasync=1 \
  --refill_buffers --time_based --runtime=60 --group_reporting    # the disk sustains 547 MiB/s
```

A local cluster this large has settings that a deployed one lacks. Each data server has one thread, a timer slack of 5 ms and a
[`sync-interval`](../docs/configuration.md#ds) of up to 8 ms. A single metadata server (MDS) member has 12 threads, and each of three has 8.

| Offered load | Measure | Figure | Target | Limit |
|---|---|---|---|---|
| 60,000 writes/s | Saved writes/s | 59,923 (59,916) | Met | |
| | p50; p99 | 18 ms (22); 73 ms (90) | p99 of 50 ms: **missed** | A write waits for two syncs on a disk that 91 logs share. |
| | CPU time for each write | 405 µs (408) | 200 µs: **missed** | The system calls alone take about 140 µs. |
| 100,000/s, one run | Saved writes/s | 81,083 | 100,000: **missed** | CPU time. With 11% of it stolen, a run saved 60,949 of 75,000/s. |
| 50,000/s, or 90% of fio's rate, for 10 minutes, one run | Saved writes/s; p99 | 50,005; 8.7 s | No growing backlog: met | The disk's slow periods cause stalls of up to 13 s. |
| | Disk reads, as a share of the bytes written | 20% | 15%: **missed** | The share grew as the disk filled. |
| 30,000/s from 6,000 clients, with 125,000 files, 30 data servers and an MDS restart | Saved writes/s; longest stall | 29,939 (28,976); 5.9 s (12.9, with stolen time) | The full rate and 3 s: **missed** | Few cores are free for the backlog. |

#### Restart

With `--faults mds-restart --rate 60000`. Most of the stall is the backlog of the outage. These runs shared their host with other load.

| `--mds-members` | Saved writes/s | p50 | p99 | Longest stall | Target |
|---|---|---|---|---|---|
| 1 | 59,293 (51,296) | 101 ms (295) | 1.2 s (9.6) | 3.7 s (13.1) | 0.5 s: **missed** |
| 3 | 57,690 (49,119) | 143 ms (590) | 4.6 s (11.8) | 7.9 s (13.9) | 1 s: **missed** |

In runs of 40 s with three members, the second release saved only 32,000 to 46,000 writes/s from about second 23, and stalled for up
to 17 s. The cause is [not established](failover-stall.md#one-machine).

With `TMPDIR=/dev/shm`, where tmpfs stands in for separate disks, and `--mds-members 3 --duration 15s`:

| `--faults` | Saved writes/s | p50 | p99 | Longest stall | Target |
|---|---|---|---|---|---|
| `mds-restart` | 59,811 (59,803) | 42 ms (46) | 479 ms (492) | 1.01 s (1.07) | 0.4 s: **missed** |
| `ds-kill` | 59,755 (59,706) | 43 ms (57) | 203 ms (377) | 0.77 s (1.18) | |

### Metadata server

The leader has 8 cores, and 1,200 clients send only metadata requests.

```sh
load() { taskset -c 8-31 go test -run '^$' ./test/mdsload "$@"; }
load -bench Commit/batch=16 -benchtime 2000000x
load -bench 'Create/batch=1$' -benchtime 500000x
load -bench 'Commit/batch=1$' -benchtime 960000x -mds-members 3 -forward -rate 120000
load -bench 'Commit/batch=1$' -benchtime 18000x -mds-members 3 -rate 4000 -follower-pause 400ms
```

| Load | Figure | Leader's CPU time for each |
|---|---|---|
| One member, 16 commits in each request | 443,054 commits/s (403,478) | 17 µs |
| One member, one create in each request | 96,398 creates/s (94,965) | 76 µs |
| Three members, 120,000 single commits/s through the followers | 119,098/s (107,305), with a p99 of 426 ms (950). There is no headroom. | 38 µs |
| Three members, 4,000 commits/s, one follower stopped for 400 ms of each second | Longest commit 56 ms (57) | |

### Small files

Through FUSE, alternating with a peer file system that also syncs what it confirms. Each has 6 data servers, 2 copies and default
options. As root, with `PEERS` set to the peers' setup scripts and their `posixload` on `PATH`, which are not in this repository:

```sh
bench/posix.sh mirrorfs /var/tmp/posix tools append_4k create    # or gluster, ceph
```

| Workload | mirrorfs | Peer | Speed, and target |
|---|---|---|---|
| Untar of 1,278 entries as root, s | 5.87 (6.07) | CephFS: 4.94 (6.35) | 0.8x; 2x is **missed** |
| Without owners and modes, s | 3.61 (3.86) | 3.38 (4.64) | 0.9x |
| `rm -rf` of them, s | 1.22 (1.58) | 2.79 (3.64) | 2.3x; 2x is met |
| `rsync -a`, s | 1.24 (1.31) | 0.94 (1.26) | 0.8x |
| `make` of 100 targets, s | 0.80 (0.86) | 1.63 (1.99) | 2.0x |
| Create + 16 KiB + fsync + close, 64 threads, files/s | 6,291 (5,822) | GlusterFS: 2,234 (2,114) | 2.8x; 6x is **missed** |
| 4 KiB append + fsync, 256 files, writes/s | 37,567 (37,494) | 6,620 (6,483) | 5.7x; 8x is **missed** |

A new file waits for three syncs in sequence: the create, the data and the commit. Under root's `tar` it waits for five.

A synced 4 KiB writer beside 8 streams keeps 7% (6%) of its rate when all servers share one disk (`bench/fair_share.sh`).
The target of 33% is **missed**.

### Tools on a warm mount

`bench/warm_tools.py` times them. The MDS sees only lease renewals, so the limit is the kernel's round trip to the FUSE process,
which every path component and every `stat` [needs](kernel-timeouts-outlast-lease.md).

A descriptor that is opened with `O_RDWR`, as SQLite's is, [bypasses the page cache](../docs/fuse.md#what-is-cached). From one Python
process on a local cluster's mount:

| Workload | Mount, s |
|---|---|
| 20,000 random 4 KiB reads of a file that was just read: `O_RDONLY`; `O_RDWR` | 0.91 (4.5); 8.9 (8.9) |
| SQLite: 200 transactions; 200,000 rows of 100 bytes in one; 5 scans of those rows | 4.2 (4.3); 1.6 (1.7); 3.6 (3.7) |

### Copying files

Use `mirrorfs cp` for trees of small files: it is 11 to 17 times as fast as `cp -r` on a mount, which waits for each file in turn.

The table has the seconds to copy between memory and a cluster of 6 data servers. Reads are not cold. The Go client and FUSE
columns use 16 threads.

```sh
go install ./cmd/mirrorfs ./bench/treecopy && bench/interfaces.sh /var/tmp/interfaces
```

| Files | Direction | Go client | `mirrorfs cp` | FUSE | `cp -r` on FUSE |
|---|---|---|---|---|---|
| 2,000 of 2 KB | In | 0.66 (0.66) | 0.34 (0.36) | 0.90 (0.92) | 5.84 (5.93) |
| | Out | 0.36 (0.36) | 0.21 (0.27) | 0.61 (0.62) | 2.32 (2.49) |
| 256 of 1 MiB | In | 0.28 (0.29) | 0.30 (0.32) | 0.30 (0.33) | 1.31 (1.40) |
| | Out | 0.17 (0.18) | 0.14 (0.16) | 0.19 (0.20) | 1.02 (1.03) |
| One of 2 GiB | In | 1.81 (1.82) | 1.97 (2.26) | 2.25 (2.37) | 2.94 (3.10) |
| | Out | 1.40 (8.69) | 1.57 (1.71) | 1.87 (4.80) | 1.82 (4.31) |
| 300 of 100 B to 16 MiB, log-uniform | In | 0.80 (0.89) | 0.45 (0.52) | 0.46 (0.46) | 1.65 (1.67) |
| | Out | 0.28 (0.29) | 0.22 (0.25) | 0.26 (0.27) | 1.05 (1.06) |

The cause of the slowest reads of 2 GiB is unknown.

## 213 machines, second release

The cluster has 213 AMD EPYC virtual machines with default settings: 3 metadata server (MDS) members with 8 cores, and 90 DS and
120 client hosts with 2 cores. Their network is a software tunnel that uses those cores, with an idle round trip of 2 to 3 ms.
Processors differ by up to a factor of 2, and other tenants share them. Physical network cards and larger members were not measured.

Files have 2 mirrors, and each write has 4 KiB and its own commit. **Each figure is from one run.**
[The procedure](#the-procedure) has the commands.

### Ten minutes with failures

1,200 Go clients with 25,080 open files offer 60,000 writes/s. They also create and delete 2,800 files/s, and make 3,000 reads/s.
The leader loses power at 181 s, just after one further client has died and 50 have been cut off. A DS is lost at 383 s, and all
three members are killed at 500 s.

![Saved writes and write latency in each second of the 10-minute run](scaling-timeline.svg)

| Measure | Figure | Target |
|---|---|---|
| Saved writes/s | **59,971** | Met |
| Errors, wrong bytes and repairs without a cause in the 1,200 clients; violations of the repair order | 0 | Met |
| p50; p99 | 69 ms; 4.5 s | 20 ms; 100 ms: **missed** |
| Longest stall | 27 s, and 10 s on the median host. Without queueing, 1.4 s. | 1 s: **missed** |
| Longest write at the leader's power loss | 1.04 s, and 0.78 s on the median host | 1 s: **missed** |
| Longest write at the loss of the DS | 0.96 s on the median host | |
| Longest write at the restart of all members | 3.1 s on the median host, from 2.6 s just before. Every client had reclaimed after 0.71 s. | 2 s: **missed** |

**A leader with 8 shared cores has no headroom at this load.** Each client's busiest file gets 13.4 writes/s, which cannot overlap,
so its queue grows once a write takes 74 ms. The long stalls are periods in which the leader's machine was slow, not failures.
[The journal](earlier-figures.md#the-ten-minute-run-on-separate-machines) has the account of the run, in which 6 mirrors
of the cut-off clients could not be checked.

### Other loads

These ran on 89 DS, with a slower member as the leader. They include the initial surge of creates. None had a wrong byte.

| Load | Offered writes/s | Saved | p50 | p99 | Longest stall | Target |
|---|---|---|---|---|---|---|
| 1,200 Go clients, 15 s | 30,000 | 29,858 | 51 ms | 283 ms | 1.1 s | 120,000/s with a p99 of 250 ms: **missed** |
| | 45,000 | 44,819 | 90 ms | 770 ms | 2.2 s | |
| 1,200 FUSE mounts, 40 s | 60,000 | 45,678 | 1.8 s | 27 s | 38 s | 60,000/s: **missed** |
| 6,000 Go clients with 125,040 files, 20 s, leader killed | 15,000 | 14,935 | 96 ms | 6.0 s | 9.0 s | A stall of 3 s: **missed** |
| The same for 30 s | 60,000 | 14,461 | 13 s | 30 s | 35 s | |

**6,000 clients at 60,000 writes/s collapse the cluster**, without any failure. Clients that get no reply for 0.3 s open further
connections, which saturate the leader's network and cause elections. That run's check could not read 210 mirrors, whose servers
the MDS regarded as down.

### Small files

Through FUSE, on machines of the same kind:

| Workload | Result | Target |
|---|---|---|
| First `open` and `rename` on an idle cluster, median (worst) of 4 hosts | 7.3 ms (12.1) and 8.1 ms (10.3) | 8 and 12 ms: met in the median |
| Untar as root, for each file | 47 ms (51) | 20 ms: **missed** |
| [`bench tasks`](../docs/task-benchmark.md) on 1,200 mounts | 1,814 to 1,997 files/s, `open` p99 up to 96 ms | 20,000/s and 50 ms: **missed**; the leader is the limit |
| Longest call at a leader's death while 1,200 tasks start | 0.62 to 0.68 s | 1 s: met |
| Longest stall at a leader's death under 210 tasks/s and 24,000 nightly writes/s | 1.25 s | 1 s: **missed** |
| A synced 4 KiB writer beside 8 streams of its mount, on 6 clusters | 28% (15%) of its rate alone | 33%: **missed** |

### The procedure

Start the servers with default settings. On each of 120
client hosts, start one instance with `--clients 10 --open-files 209 --rate 500 --live-data 68MiB --duration 10m`, at least 30 s
before the common start time. Then:

| Second | Action |
|---|---|
| 0 | Two further hosts start instances with `--clients 50 --open-files 1040 --rate 250 --duration 205s` and `--clients 1 --open-files 20`. |
| 164 to 184 | Drop all packets of the first. Its clients retain error reports. Cutting it off from the members alone would leave the forwarders. |
| 177 | Send SIGKILL to the second instance and its worker. |
| 180 | Drop all packets of the leader, and cut its power. Start it again at 210 s. |
| 380 | Drop all packets of a data server that forwards, and stop it. Run `set-server-state NAME dead` once `status` shows it offline. |
| 497 | Save `status --json`, because the next step resets its counters. |
| 500 | Send SIGKILL to all members, and start them again. |

`bench check-repairs` knows of none of the further hosts' faults, so it exits non-zero. Run it with all histories for the
repair order, and with those of the 120 hosts for the causes of repairs.
