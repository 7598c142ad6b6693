# Runs of the FUSE mount at a36214f

The load average was 30 to 130.

| Test | Kernel | Result |
|---|---|---|
| pjdfstest | 7.3 | 8,798 tests pass |
| fsx: 10,000 operations; 300 on 64 MiB; 3,000 with `O_DIRECT` | 7.3 | Pass |
| `client/concurrent-calls-match-model`, seeds 201 to 220 | 7.3 | Pass |
| The same with seed 1, and 12 scripts on followers, mappings and appends | 6.1 and 6.12 | One run of each passes |

Two of those 12, `user/follower-reads-zeros` and `user/open-undoes-mapped-store`, ran with a tenth of their records. At full size,
both had exceeded the 6.1 guest's 600 s at 811e13d, while the guest was still computing.

The seeded test took 519 and 501 s in the guests, near that limit. At a load average of about 25 it took 70 s on 6.12, and 60 s at ae3ff52.

## At ebea7b0

The load average was 120 to 190. pjdfstest, fsx (23,533 operations), seeds 301 to 320 and `test/fuse` with its genomics pipeline passed on 7.3.
The seeded test and 18 scripts on the size and pages passed in 6.1 and 6.12 guests. One of them, `user/follower-reads-zeros`, first exceeded
the 600 s on 6.1, and then took 414 s. `user/open-undoes-mapped-store` exceeded them on both, and passed with a tenth of its records.

After the [fix for `O_TRUNC`](read-beside-rewrite-gives-zeros.md), the runs on 7.3 passed again with seeds 321 to 340, and so did 60 steps of the seeded test in both guests.
