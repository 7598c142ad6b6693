# Speed of the FUSE mount

## Against `baseline`

Alternating runs of `bench/posix.sh` on an idle machine; median (range) of 3. Commit ff6d7e9 also
has the server changes of that period. The disk became 20% slower during the series.

| Workload | `baseline` | ff6d7e9 | Verdict |
|---|---|---|---|
| 4 KiB appends/s | 31,650 (29,844-32,618) | 28,737 (26,518-35,275) | No gain, perhaps a loss |
| 64 KiB appends/s | 11,250 (10,780-15,099) | 11,941 (11,477-14,595) | Within the range |
| Creates/s | 4,176 (4,032-4,316) | 4,343 (3,539-4,553) | The ranges overlap |
| Create p99, ms | 22 (22-23) | 32 (30-32) | Worse; the cause is not known |
| Write, MiB/s | 785 (664-1,279) | 842 (690-1,052) | Within the range |
| Cold read, MiB/s | 2,607 (813-2,707) | 2,735 (2,648-2,760) | The ranges overlap |
| First stats/s | 21,698 (21,483-22,422) | 26,904 (25,910-28,319) | 1.24x; the mount's path is unchanged |
| `ls -l`, s | 14.6 (13.8-14.6) | 2.17 (2.07-2.28) | 6.7x |

## Changes

**Stat-ahead** removes nearly all round trips of `ls -l`. It was not timed without the server
changes, which by the stat row explain about 1.24x of the 6.7x. What remains is one FUSE request for
each path component of each entry. Only the kernel's name cache removes those, and it serves every
process.

Serving the attributes of the listing itself was rejected on paper. A poller can list an output on
one page, find `.exitcode` on a later page or by `stat`, and then get the output's old size. So the
attributes are fetched after the lookups have begun, are served in the server's order, and are
discarded at any other reply of the mount. A rule for each process would keep `ls -l` fast on a busy
mount, but an old size could then reach the kernel's inode after another process has opened the file.

**Kernel read-ahead of 1 MiB.** Cold reads reach 2,735 MiB/s (2,648-2,760), against 2,499
(2,400-2,695) in the same build with 128 KiB. The ranges overlap, so the 9% is not certain. Serial
`cp` of 1 MiB files gains nothing.

## Fewer go-fuse readers

go-fuse keeps up to 17 threads in read(2), each holding a Go processor. The guess was that they
cause most of the mount's scheduling cost. Setting GOMAXPROCS to 2 around `fuse.NewServer` leaves 3.

| Variant | 4 KiB appends/s | Creates/s |
|---|---|---|
| Unchanged | 28,737 (26,518-35,275) | 4,343 (3,539-4,553) |
| 3 readers | 35,837 (19,900-36,360) | 4,431 (3,562-4,630) |
| 3 readers and 6 processors | 31,924 (26,711-36,568) | 4,605 (4,038-4,636) |

The ranges overlap, and the variants ran on a new cluster instead of after the streaming workload.
The mount's own reader has since replaced them.

## Own reader, delegations and batched closes

Measured on 20 cores of a machine at a load average of 40 to 90, so only ratios within a row mean
anything. The old build is 8f77b5c. The new one also has the server changes of that hour. Two
alternating runs of 2.7 s. In a third, the new build was about half as fast (2,299 creates/s, 11,439
appends/s, `ls -l` 3.4 s), and the time limit ended the run before the old build had a result.

| Workload | Old | New |
|---|---|---|
| Creates/s | 2,419; 1,819 | 5,126; 4,807 |
| 4 KiB appends/s | 20,627; 19,473 | 26,195; 16,837 |
| `ls -l` of 10,000 entries, twice in each run, s | 2.68, 4.13; 3.08, 3.89 | 1.07, 1.32; 1.29, 1.38 |
| `cp -r` of 500 files of 2 KB in, s | 4.02; 4.52 | 2.32; 2.62 |
| The same out, s | 1.98; 2.68 | 1.10; 1.32 |

Earlier pairs, with the delegations but fewer server changes, gave 0.9 to 1.5 times the old create
rate and 0.8 to 1.1 times the old append rate. Appends have no certain gain.

| For each operation | FUSE requests | MDS requests, old | MDS requests, new | Syncs in sequence |
|---|---|---|---|---|
| Create, write, fsync and close, two directories down | 8 | 6 | 1.8, counted under load | 3 |
| 4 KiB append and fsync | 2 | A share of a commit | The same | 2 |
| `cp` of a small file out, two directories down | 10 | 8 | 3 and a share of a close | 0 |
| An entry of `ls -l` | 2 | A share of a page | The same | 0 |

The first guess was that go-fuse's blocked threads were the cost. They were not the main one: on this
virtual machine a sleeping thread takes about 70 µs to run, whoever wakes it. Each row below is one
pair of runs, and differences under 20% are within the noise.

| Change | Own gain |
|---|---|
| One reader on the runtime's poller, with short requests inline | The mount's context switches halve and its CPU time falls 15%. No rate changes. The other reader changes need it. |
| The reader polls for 100 µs after an inline reply, with a back-off | `ls -l` 2.68 to 1.00 s; `cp -r` out 1.33 to 1.04 s |
| [Directory delegations](fuse-caching.md#directory-delegations) | `cp -r` 3.27 to 2.86 s in and 1.85 to 1.61 s out. With the reader, on tmpfs: 1.91 to 1.37 s and 2.02 to 1.33 s. |
| Closes wait up to 10 ms and share a request | 1 close request for each create becomes 0.06. Not timed alone. |
| A file of up to 64 KiB is fetched at its open | Not timed alone |
| A heap headroom of 128 MiB | Within the noise |
| The reader passes requests on, instead of its role | A 4 KiB `write` under load takes 570 µs instead of 740 |
| Writes of up to 256 KiB are inline, instead of 64 KiB | One stream of 128 KiB writes on tmpfs: from 0.8 to 1.3 times the old build |

| Tried and dropped | Result |
|---|---|
| Waking the reader to poll after a worker's reply too | `cp -r` out 1.38 to 1.83 s, against 1.23 to 1.46 s |
| Starting a save at the write if the last save had one write (ccbb56c) | Creates 5,044, 3,456 and 2,749/s, against 5,126, 4,807 and 2,299 |
| GOMAXPROCS of 1 or 2 in the mount | 11 to 49% less CPU time in the mount at about the same rates. It would cap streams. |
| FUSE over io_uring | go-fuse lacks it, and this kernel has it turned off |
| Answering OPEN from the preceding LOOKUP | On paper: an open through a bind mount or `/proc` has no lookup, and could be stale |

## Limits

- **Create and `cp -r` in.** The invariants need three syncs in sequence: the create with its intent,
  the data, and the layout commit. One file at a time, the servers took 1.05, 0.76 and 0.9 ms for
  them. With 64 threads they took 2.6, 2.0 and 2.1 ms of a create's 12 ms, and three RPC round trips
  0.8 ms each. 10,000 creates/s allow 6.4 ms in all.
- **4 KiB append.** About 0.5 ms of CPU time: 0.2 in the mount, 0.2 in the data servers, and the rest
  in the MDS and the driver. Nearly half of the mount's share is system calls, and no function of
  ours exceeds 5% by itself.
- **`cp -r` out.** `cp` calls stat and then open, and both must be exact. That leaves two lookups, an
  open and a read in sequence.
- **Streams.** Four mounts use 1.1 cores at the disk's rate, so the limit is not in the mount.
