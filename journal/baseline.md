# Baseline

The tag `baseline` is commit `cb7feb5ff8d7bd4ff1e76634d385b42a02569690`, the first complete version. Later versions are
measured against it, so the flags of this command stay stable:

```sh
mirrorfs bench nightly --clients 1200 --open-files 25000 --data-servers 90 --faults mds-restart --grace-period 15s --json
```

It offers 60,000 writes/s of 4 KiB for 20 s, with one commit each and two mirrors. The hardware is one otherwise idle
virtual machine with 32 AMD EPYC cores and one virtio disk with ext4. Stolen time is one 3 s sample early in the load.

| Run | Saved writes/s | p50 | p99 | Longest stall | Reclaim | Stolen CPU time |
|---|---|---|---|---|---|---|
| 1 | 10,117 | 8.5 s | 19.7 s | 21.5 s | 3.28 s | 20% |
| 2 | 13,112 | 7.3 s | 18.9 s | 20.6 s | 2.55 s | 11% |
| 3 | 12,365 | 7.7 s | 19.7 s | 21.7 s | 3.31 s | 7% |

Every run had 0 wrong bytes, 0 errors, 0 repair-order violations, 0 accounting errors, and no repair or copied byte for
a cleanly reclaimed file.

The load is about five times what this version saves, so the latencies and the stall measure the backlog, not the
restart. The overload also delayed the kill from 10 s to between 15 and 18 s. The alternating comparison with the
current version is in [nightly-speed.md](nightly-speed.md).
