# CPU cost of the metadata server

## Problem

Under the nightly load the MDS used 4.4 of 32 cores. The aims were to halve that, and to reach
300,000 durable commits/s and 100,000 durable creates/s on 8 cores over sockets. Only the commit
rate was reached, and only with batches.

Every figure is a **single run** on a shared virtual machine with a load average of 60 to 150, with
raised priority, ext4 and fsync. Differences below about 10% are within the noise.

## Nightly load

`mirrorfs bench nightly --clients 1200 --open-files 25000 --data-servers 90 --faults none --rate 30000 --duration 9s --pprof`.
Cores are the CPU time of the MDS process during a 5 s profile.

| Version | MDS cores | p50 | p99 | Peak memory |
|---|---|---|---|---|
| Before | 4.37 | 31 ms | 227 ms | 410 MiB |
| Changes 1 to 3 | 3.99 | 27 ms | 121 ms | 774 MiB |
| **Changes 1 to 5 (chosen)** | 4.08 | 20 ms | 65 ms | 733 MiB |
| The same with `GOMAXPROCS=8` for the MDS | 3.13 | 53 ms | 397 ms | 826 MiB |
| The same with apply rounds of 40 ms | 4.21 | 28 ms | 120 ms | 749 MiB |

The changes were not timed one by one. The share of the profile that each addresses:

| Change | Functions | Before | After 1 to 5 |
|---|---|---|---|
| 1. 512 MiB of heap between collections | GC workers and assists | 10.4% | 1.8% |
| 2. Replies from commit callbacks; one early stack growth | `newstack` | 7.5% | 2.4% |
| 3. Cache of directory entries | `readBucket` | 5.0% | 3.5% |
| 4. Pooled compounds; inode reads without list changes | `GetInode` | 3.6% | 2.4% |
| 5. Verifications start at multiples of 250 ms | `sendFences` and TLS writes | 4.6% | 2.2% |

Wrong guess: that these savings add up. The scheduler grew from 6.0% to 14.7%, and system calls from
16.5% to 21.0%. The probable cause is that 32 threads with less work sleep and wake more often.

- **8 threads** cut the scheduler to 2.7% and the CPU time by 23%, but that run had the worst
  latency. Fewer threads probably get a smaller share of an overloaded machine. It is not the default.
- **Apply rounds of 40 ms** instead of 4 ms (commit "Apply log entries in rounds of 40 ms or 256 KiB")
  were to insert fewer versions of hot keys. Applying took 4.6% instead of 5.1%, so they were reverted.
- **Larger commit groups** were not tried: the Raft loop takes under 1%.

The remaining profile is flat. Much of it is the first access to a map entry or a session, which
suggests cache misses on cores that 90 other processes share.

## MDS alone

`taskset -c 8-31 go test -run xxx -bench NAME -benchtime COUNTx ./test/mdsload`. The MDS is a process on
cores 0 to 7, which other programs also used. Each of 1,200 sessions has one compound in flight. A
commit is PUTFH, LAYOUTCOMMIT and GETATTR, on 25,200 files. A create is PUTFH, OPEN and CLOSE, without a layout.

| Operation | For each compound | Count | Per second | MDS CPU for each |
|---|---|---|---|---|
| Commit | 16 | 2,000,000 | 469,000 | 15 µs |
| Create | 1 | 400,000; 500,000 (profiled) | 76,100; 57,600 | 97 µs; 129 µs |
| Create, with apply rounds of 40 ms | 4 | 500,000 | 76,800 | 93 µs |

Creates are CPU-bound. Socket calls take 17%, the Pebble lookup that proves a name absent 16%, and
applying, flushing and compacting 13%. A filter of the names in each directory could remove that
lookup; it was not built.
