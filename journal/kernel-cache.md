# Letting the kernel cache names exactly

This design was [removed](kernel-timeouts-outlast-lease.md), because it was not exact.

## Problem

The [client's cache](client-cache.md) left two FUSE requests for each path component: a LOOKUP, and a GETATTR for the
permission check. Warm tools took 14 to 36 times the local time even with one.

## What the kernel does

From `fs/fuse` of Linux 6.12. The tests ran on 7.3.

| Fact | Consequence |
|---|---|
| The caller starts a timeout when it runs again, not when the reply is written. | A starved or throttled caller moves the timeout past any lease. |
| `default_permissions` checks a directory's attributes before each use of an entry in it. | An entry needs two running timeouts. |
| `NOTIFY_INVAL_INODE` takes no lock, and voids the attributes in the replies to all earlier requests. | It revokes attributes exactly, unless the inode does not exist yet. |
| A permission check whose GETATTR is voided uses the old mode. | No revocation may follow the return of a `chmod`. |
| `NOTIFY_INVAL_ENTRY` takes the directory's lock uninterruptibly. A revalidation does not take it. | It waits for the host's own create, which can wait for this acknowledgment. After SIGKILL the mount could not exit. With `EXPIRE_ONLY`, a racing revalidation undoes it. |
| `NOTIFY_INC_EPOCH` (6.16) fails the revalidation of every entry. | That detaches bind mounts and working directories. |
| A rename moves an entry with its timeout. | The new name is cached but not watched. |

## Design

| Question | Choice | Rejected, on paper |
|---|---|---|
| A late caller | A timeout is pending until its thread sends another request, or `/proc` shows that it sleeps or has computed. In each directory, either the attributes or the entries may be pending, never both. | A safety margin: a CPU quota delays a caller for a whole lease. A longer wait at the MDS adds to each restart. |
| A pause between the clock and the write | A timer's interrupt overwrites the reply's error field, through an AIO poll, so the kernel refuses the reply. It is sent again without timeouts. | A check after the write loses the race with a caller on the same core. A watchdog process is frozen with its cgroup. io_uring is off on some hosts. |
| Withdrawing an entry | Revoke the directory's attributes, acknowledge at once, and hold its GETATTR until the entry expires. The MDS is unchanged. | Delaying the acknowledgment charges the changing host. Both notifications fail as above. |
| Which entries | Directories, and those of READDIRPLUS | Missing names and looked-up files: each create or rename would then wait for 20 ms, and they are rarely used twice in that time. |
| Listings | READDIRPLUS each time | `FOPEN_CACHE_DIR` and no-opendir have no timeout, and a cached listing brings no attributes, so `du` would look up each file. |
| FLUSH of a read-only open | Kept | It is the only sign that a `close` has released the process's `fcntl` locks. |
| FUSE over io_uring | Not tried | `enable_uring` is off on this kernel. |

**What remains.** A `stat` without a name has one timeout. The deadline covers a paused mount, and a sweep every 20 ms revokes the
attributes of a late caller. If both happen at once, nothing can act, and docs/fuse.md states that assumption. Open files therefore keep
a timeout of 0. The other assumptions are that a thread which sleeps uninterruptibly for 5 s has consumed its reply, and, before the
eviction counter of Linux 6.13 and its backports, that an inode is not evicted between a revocation and the reply that it voids.

## Wrong guesses and faults

- The first sweep revoked only unconfirmed replies. A caller that is 25 ms late is confirmed by then, and its timeout still outlasts the lease.
- An invalidation can overtake the reply that creates the inode. It now waits for the inode, and a first LOOKUP grants no attributes.
  The simulation found the second part at seed 1.
- The sweep hid the mutations of the two-timeout rule for 1,000 seeds. Half of the runs now have no sweep, and late threads wake together.
  Two rules are still reached only by unit tests: the revocation before an entry's grant, and the wait of a LOOKUP.
- `import pandas` opens each source beside its bytecode. The guess was stale bytecode on the mount; conda's is checked by hash, on both sides.
- Once queued opens were reused, 1,000 opens without a read sent 1,700 requests in two of three runs. Each started a prefetch, and a close
  during a prefetch cannot keep its open. Only the first open prefetches now (d86f100).

## Measurements

The workloads of `bench/warm_tools.py` on an idle 32-core machine, in three alternating runs of 9503875 and b86cfe4, each the median of 3.
The old commit still had an inexact attribute timeout of one tick; without it, a `stat` took about twice as long.

| Warm workload | Before, ms | After, ms | Times the local disk | FUSE requests that the caller waits for |
|---|---|---|---|---|
| `import pandas` | 1,315 to 1,474 | 856 to 1,158 | 2.3 to 2.8 | 7,000 |
| `git status` | 761 to 845 | 356 to 396 | 17 to 19 | 10,000 |
| `du` | 374 to 438 | 162 to 185 | 5.4 to 7.8 | 2,300 |
| `ls -lR` | 1,053 to 1,221 | 164 to 235 | 2.8 to 4.1 | 2,200 |
| `grep -r` | 371 to 440 | 329 to 369 | 19 to 21 | |
| 1,000 opens and closes | 474 to 547 | 144, and 430 and 468 with the prefetch fault | 39 without it | 3,000 |
| Random reads | 250 to 271 | 260 to 341 | 0.9 to 1.2 | |
| Mapped reads | 61 to 67 | 78 to 93 | 2.3 to 3.1 | |

No change touches mapped reads, and an earlier pair gave 119 ms before and 96 after, so their loss is unexplained. Against tmpfs, which also
has small pages here, the mount took 0.82 times as long in one run. That supports the guess that ext4 wins by its large folios.

| Change | Own gain, on a busy machine |
|---|---|
| Reuse of an open in the close queue | A repeated open through a 2.7 ms network: 0.48 and 0.53 ms to 0.31 and 0.17 |
| A listing after 8 uncached lookups; IOCTL on the reader | Not timed alone |
| Clock readings that bypass the Go scheduler | Within the noise |
| Up to 3 more readers during a backlog (ba3ebaf), **reverted** | None: `git status` 419 to 417 ms |
| Polling for 400 µs or 5 ms instead of 100 µs, **dropped** | None: `du` 195 to 198 and 209 ms |
| Kernel attributes for files that are open for reading (1bbee80), **reverted** | `grep -r` 459 to 229 ms; pandas unchanged in that run. Every `fstat` would rest on one timeout. |

**The roofline is the wake-up of the caller on another core.** In `du`, the mount spends 51% of its time polling for the next request, 15% in
the reply's wake-up, and 17% in its own code. A directory needs OPENDIR and two READDIRs, so free handlers would still leave over 5x. With `du`
and the mount pinned to one core it takes 104 ms instead of 195, and `git status` 300 instead of 420. `git status` looks up 7,500 files without a
listing, and FUSE cannot push an entry to the kernel. Python waits for 7 requests after the lookup of each file, 4 of them for an exact size.

### `open` on a slow network

One member behind a delaying proxy, where a request takes 2.6 to 2.8 ms. The file is 6 directories deep. Medians of two runs, on a busy machine:

| Known to the mount | With a lease, ms | After 200 ms without a call, ms | MDS round trips |
|---|---|---|---|
| The file and an idle open | 0.17, 0.31 | 4.0, 4.5 | 0 or 1 |
| Its directory | 5.9, 6.7 | 8.9, 10.3 | 2 or 3 |
| Nothing | 21, 24 | | 8, because FUSE reveals one component at a time |

### Costs

- A mkdir in a directory that 1,200 clients cache, with a dead one: a median of 104 and 110 ms, and at most 116, on a busy machine.
- A restart of one member beside 1,200 clients at 30,000 writes/s, 1 s after 1,200 tasks started on 8 mounts, all on one machine: the longest
  write took 1.4, 1.4 and 2.5 s, and the stall was 4.1, 4.8 and 6.2 s. The target of 1 s is **missed**. There was no error or stale lookup.
  No run without the restart separates it from the overload. With 24 clients and 8 tasks at a time, the stall was 0.18 s.

### Other tools

One run of `bench/tools.sh` on a busy machine, before the listing of uncached directories and the cache of written files, took these multiples
of the local time: rsync 49 (first copy), 9 (no change) and 28 (checksums); make 3 and 17 (no change); micromamba 18; SQLite 11 (transactions), 3 (rows) and 350 (queries).
One run of 4328268 on an idle machine gave 28, 1.9 and 11; 2.7 and 8.8; 14; and 15, 2.9 and 87. The worst gap, SQLite's queries, is **not fixed**.

In the same run, 1,000 opens and closes took 141 to 166 ms. The first `ls -l` of 20,000 entries took 0.44 s, against 1.02 s for the best peer.
Their first `stat` ran at 12,354/s, below the 19,327/s (worst 14,052) that was published for 93da5ba. The likely cause is that a first LOOKUP
grants no attributes, so a GETATTR follows it. That was not confirmed.

SQLite takes and releases two locks for each statement outside a transaction, and each of the four calls is a durable round trip. Neither design was built:

| Design | Objection |
|---|---|
| Leave released shared locks in the durable record | It saves the syncs but no round trip. After a restart, another host's lock would fail although none is held. |
| The client keeps a released shared lock until a recall | It removes all four. It needs a callback, a durable flag and a rule for the grace period, or another host gets a false `EAGAIN`. |

### Not built

- **Read delegations for Linux.** They would save the OPEN of a repeated open. A standard delegation has no short lease, so a dead host would
  delay a change for its whole NFS lease, against the limit of 250 ms.
- **Kept read layouts**, for the reason in [client-cache.md](client-cache.md). A warm read comes from the page cache and needs none.

## Next steps

1. Shared locks that stay until a recall, for SQLite.
2. Measure on a kernel with `enable_uring`, which serves a request on the caller's core.
3. Entries in a directory that is not searchable by all. The mount would have to learn from the MDS that the export rules change no identity.
4. A walk through a directory that keeps changing fetches its attributes each time, because a permission check looks like a `stat`.
5. Repeat the restart beside 1,200 tasks on separate machines.
