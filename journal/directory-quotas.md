# Directory quotas

## Problem

Usage must be available at once and stay exact through rename, hard links and a crash. A layout commit, at up to
300,000 per second, must stay one small record.

## Who is charged

Recursive totals in every ancestor would lock and rewrite the whole path on each commit, and a file with two links
has no single path. So each inode names one quota, inherited at its creation, as with project quotas. A move that
would recharge a whole tree gives `EXDEV`. This option was chosen by reasoning; recursive totals were not built.

Nesting was dropped. Without it, removing a quota deletes one record: IDs are never reused, so a stale ID in an inode
means no quota. With it, a removal would have to recharge the tree to the outer quota.

## When the total is written

`BenchmarkGrowth`: 25,000 files in one tree, 300,000 durable updates, real disk, 32 shared cores at a load average of
about 40. The three variants ran alternately.

| Variant | Updates per second |
|---|---|
| No quota | 427,389; 381,704; 390,643 |
| Quota record in every batch, under one lock (measured with shrinking files, which take that path) | 210,718; 196,312; 177,434 |
| Deferred growth (chosen) | 406,920; 402,638; 318,477 |

With deferral, the inode records how much of its size the quota record lacks, and one key marks such inodes. Memory
has the exact total. Every 10 s, and at the start of a term, the marked inodes are settled. The benchmark omits that
settlement, which rewrites each growing inode once per 10 s.

Reading the files with write intents at start-up would also recover the total, without the key, but it would add
25,000 inode reads to the restart stall. The inode's `unsettledTerm` lets commits run during the recovery without
counting a byte twice.

## Existing trees

The scan charges a directory before it lists it, so a concurrent create or file rename is charged by itself or found
by the scan. A directory that moves behind the cursor would be missed, above all when a scan resumes after a restart,
so such renames get `DELAY` during the scan.

The first draft of the settlement stopped only at an empty page. New files have higher IDs, so under load it could
have followed them forever. It stops at the first short page.

## Reservations for the Go client

It could store 48 MiB past the limit, or any hole. Its write layout now ends at a reserved size, and LAYOUTGET's length asks for more.

| Question | Choice | Alternative, on paper |
|---|---|---|
| When to refuse | Before a write is accepted | A refusal at the save discards writes that have returned. |
| What a writer gets | Its need, plus its file's size within 1 to 256 MiB, and at most 1/(16n) of the free bytes for the nth writer | The whole headroom lets each concurrent writer use it. Only the need costs a request for each write. |
| Bytes that an idle writer holds | The request waits, and all holders in the quota are recalled | `EDQUOT` below the limit is a wrong answer too. |
| Commits | They do not touch the reservation, so its used part counts twice until it is renewed or recalled | A lock shared by all commits of a quota |
| Restart | The size is in the intent's record. New reservations wait until the intents are loaded. | In memory only, another writer could take the bytes of accepted writes. |

`bench nightly` with 200 clients and 25,000 open files, alternating at a load average of 70: the restart stalled for 692, 540 and
365 ms without a quota, and for 749, 727 and 444 ms under a byte limit.

The size first lived in the intent, and ended with it. A repair could then add a revoked writer's tail after others had used its bytes:
24 MiB in a quota of 16, with or without a restart. It now stays in the file's record while the size can grow, and an index leads a new term
to the few such files without an intent. A request that needs those bytes removes the unsaved tail instead of waiting for the repair.

The checker (seeds 11022 and 11161) then saw `EDQUOT` for a write that had been accepted. The repair between an interrupted writer's two grants had
verified the file, which released the reservation to other writers. It now lasts as long as that writer has the next grant.

## Linux

A partial layout makes Linux misdirect mirrored writes, so it gets no reservation.

Refusing a commit would lose the size of data that the mirrors already hold, and ending the intent would recover that
size anyway. The commit stands, and the writer is recalled and gets `EDQUOT` from its next LAYOUTGET.

Linux may commit only at `close` or at its periodic writeback, so the MDS also polls one mirror of each file that Linux
writes under a byte limit. `dd` into a quota of 1 MiB stored 29 and 34 MiB without the poll, and 3 and 4 MiB with it
(Linux 6.12 and 6.1 under emulation, one run each). `mirrorfs cp` of 400 MiB stored 16 MiB.

The first kernel test ran that `dd`, and passed without the poll, because Linux's writeback committed. The test now turns
periodic writeback off and calls only `fdatasync`. It gets `EDQUOT` after 1.1 to 1.2 MiB, and never without the poll.

The first poll queried every file twice a second. It now makes at most 512 queries in a tick, and repeats those of files
that have just grown. The cost is that an idle file among 25,000 is queried only every 25 s. `BenchmarkQuotaPolling` holds
25,000 idle write layouts (cores used, one run of 6 s each, on tmpfs):

| Limit | MDS, every file | MDS, bounded | All DS, every file | All DS, bounded |
|---|---|---|---|---|
| None | 0.05 | 0.06 | 0.06 | 0.07 |
| 1 TiB | 0.28 | 0.09 | 0.25 | 0.08 |
| 1 GiB | 1.20 | 0.11 | 0.63 | 0.09 |

A hard limit would need a maximum length in the DS filehandle, which has no byte left. Each concurrent writer would still
get the whole headroom, and Linux reports a refused write as a failed mirror, which costs a repair.
