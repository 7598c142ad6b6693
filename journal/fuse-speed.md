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

## Tried and dropped

go-fuse keeps up to 17 threads in read(2), each holding a Go processor. The guess was that they
cause most of the mount's scheduling cost. Setting GOMAXPROCS to 2 around `fuse.NewServer` leaves 3.

| Variant | 4 KiB appends/s | Creates/s |
|---|---|---|
| Unchanged | 28,737 (26,518-35,275) | 4,343 (3,539-4,553) |
| 3 readers | 35,837 (19,900-36,360) | 4,431 (3,562-4,630) |
| 3 readers and 6 processors | 31,924 (26,711-36,568) | 4,605 (4,038-4,636) |

The ranges overlap, and the variants ran on a new cluster instead of after the streaming workload.
That does not justify the workaround, but 3 readers deserve a longer comparison.

## Limits

CPU times are from a busy machine before the server changes, summed over mounts and servers.

- **4 KiB append:** 0.65 ms of CPU each, or 50,000/s on 32 cores without the driver. It takes two
  FUSE requests, two data server writes and a share of a commit. Half of the samples are system
  calls, and half of those are context switches.
- **Create:** 5.4 ms of CPU each, or 6,000/s, with no dominant function. It takes 7 FUSE requests and
  5 MDS requests, of which 3 are lookups that exact names require. Each MDS reply also waits for the
  commit of unrelated changes. A lookup that waits only for the inodes that it read is not built.
- **Streams:** writes run at about fio's rate for two copies. CephFS exceeded that rate, so fio with
  new files is not the true limit; the difference was not investigated.
- **`cp -r`:** reading a small file two directories down takes 6 lookups, an open and a read, in
  sequence. Predicting the next component would save round trips, but a LOOKUP does not say which
  system call it belongs to, so the answer could be stale.
