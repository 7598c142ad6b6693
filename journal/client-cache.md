# The exact client cache

## Problem

Each path component was a request to the MDS. The 100 ms delegations covered only directories and expired before they
helped, and stat-ahead and `--name-cache` could be stale. A warm `import pandas` sent 2,950 requests.

## Design

Volume leases (Yin, Alvisi, Dahlin and Lin, 1999): a record stays until it is invalidated, and one short lease for each
client makes all records usable. The alternatives below were rejected on paper unless they have numbers.

| Question | Choice | Alternative |
|---|---|---|
| When to invalidate | In the namespace commit, without blocking. Replies about those files wait. The callback overlaps the sync, and no operation lists what it changes. | A recall before the change must find the victim of a REMOVE first, and adds a round trip. It would let a new leader answer reads at once. |
| Which replies wait | All that touch a changed file | Only the changer's: a third host could see the change and tell a host that still misses it. |
| Own changes | Their invalidations travel in the reply, with a refresh of the parent | Deriving them from each compound, as before, fails for link counts and replaced files. |
| Unit of a watch | One entry, attribute set or permission | A whole directory sends each mkdir to all who walk through it. A fixed hash table lets 60,000 commits/s invalidate unrelated records. |
| Files with a writer | Not cached | Linux changes them without telling the MDS, and each commit would wait for callbacks. |
| Permissions | The server's answers, for each identity | The mode does not show root squash. |
| Opens | A read-only open stays at the server after its close, and is reused while the attributes stay cached. Idle ones are not reclaimed. | An open without server state needs a second protocol to keep a removed file for a paused client. |
| Read layouts | Returned at the close. Warm data is in the page cache, and a miss costs the round trip that the OPEN saved. | A kept layout makes a truncate wait for a dead client's recall timeout. |
| Lease | 100 ms | 150 ms was built first (ee4b137); see below. |

## What the kernel can cache exactly

This section is superseded by [kernel-cache.md](kernel-cache.md).

Pages and symbolic links, as before. Names cannot be. The kernel starts an entry's timeout when the caller wakes, so a
mount or a caller that stops just then extends it past any lease, and a stopped mount sends no notification.
`FUSE_NOTIFY_INVAL_ENTRY` also needs the parent's lock, which the host's own create holds while it waits for the MDS.
Checking the ancestors at the last component misses `stat` and `chdir` of a directory. This is reasoning, not an experiment.

The kernel's attributes first kept their timeout of 1 s, so calls without a lookup were stale: `fstat`, and `stat` of `.`,
`..` or the mount point (`TestStatWithoutLookupSeesChangeOfAnotherHost`). A timeout of 0 everywhere would add a GETATTR to
each component, for the permission check. Now:

- An open file has a timeout of 0, and its OPEN drops the attributes of the lookup.
- Any other node has the least positive timeout, of one or two kernel ticks.
- A directory's attributes are also dropped before the mount acknowledges their invalidation.

Those two ticks remain inexact after a create, for an `O_PATH` descriptor of a file, and for a directory whose reply overlaps
a pause of the mount or whose uncached lookup overlaps the change. Writes to the FUSE device and the sockets for each call, 6 directories deep:

| Call | 1 s timeout | Now |
|---|---|---|
| `stat` | 7.0 | 7.0 |
| `open` and `close` | 10.3 | 11.4 |
| Python's `open().read()` of a small file | 11.5 | 16.6 |
| Python's create and write | 14.3 | 16.3 |

The create's addition is an `fstat` that reaches the MDS. The times below precede this change.

### No timeout at all

Those cases are wrong answers (`TestStatAfterCreateOrPathOpenSeesChangeOfAnotherHost`), so the timeout is now 0 everywhere.
Each component then costs a GETATTR too (`fs/fuse/dir.c:1549` in 6.12). In three alternating runs at a load average of 50,
a `stat` 6 directories deep took 201, 340 and 254 µs before, and 596, 508 and 496 µs after.

| Alternative, on paper | Verdict |
|---|---|
| One tick for directories only | The kernel starts it when the caller wakes, which a pause delays beyond any lease. |
| No `default_permissions` | Nothing would check the open of a FIFO or a socket. |
| Cached entries, validated by the GETATTR of their parent | Exact if that reply waits for the invalidations, and one request for each component again. `NOTIFY_INVAL_ENTRY` needs a lock that the caller can hold, so it needs `NOTIFY_INC_EPOCH`. |

## Measurements

`bench/warm_tools.py` on an otherwise idle 32-core machine, with a tree of 5,200 files. Three alternating runs of 2526562,
and of that commit with only the cache's changes and the 150 ms lease. The remaining requests are renewals, which 100 ms raises by half.

| Warm workload | Before, ms | After, ms | Times the local disk | MDS requests | Target |
|---|---|---|---|---|---|
| `import pandas` | 2,088 to 2,294 | 1,074 to 1,227 | 2.7 to 2.8 | 2,950 to 15 | Under 50 requests: met. 2x: **missed** |
| `git status` | 1,799 to 1,989 | 713 to 797 | 35 to 38 | 7,820 to 15 | 5x: **missed** |
| `du` | 1,676 to 1,915 | 322 to 377 | 12 to 14 | 5,340 to 6 | 5x: **missed** |
| `ls -lR` | 1,992 to 2,246 | 980 to 1,096 | 17 to 21 | 4,560 to 15 | 5x: **missed** |
| `grep -r` | 1,170 to 1,375 | 268 to 301 | 12 to 17 | 3,650 to 4 | |
| One open and close, 7 directories deep | 0.77 to 0.83 | 0.36 to 0.38 | 81 to 89 | 2.4 to 0.006 | 0.2 ms: **missed** |
| Random reads | 248 to 308 | 269 to 287 | 0.8 to 1.1 | | 1.3x: met, as before |
| Mapped reads, with the first faults | 66 to 101 | 68 to 71 | 2.0 to 2.2 | | 1.3x: **missed** |

**The roofline is now the FUSE round trip**, about 37 µs here: an open and close is 10 of them. With the mount and the
caller pinned to one core it is 19 µs, so half is the wake-up of another core. A `stat` 6 directories deep takes 3.8 µs
from the kernel's cache (the old `--name-cache`), which is the price of exactness. The gap of mapped reads was not profiled;
the guess is that the local file system maps large folios.

On a busy machine, three runs each:

| Change | Measure | Without | With |
|---|---|---|---|
| Reused opens | Open and close, µs | 1,045 to 1,284 | 664 to 792 |
| GETATTR, READDIR and OPEN on the FUSE reader | The same | 664 to 792 | 579 to 628 |
| All | `bench tasks`, 8 mounts, tasks/s | 46 to 58 | 98 to 114 |
| All, 150 ms lease | Restart stall of the default `bench nightly`, ms | 177, 181, 289 | 238, 241, 320 |
| All, 100 ms lease | The same | 199, 235, 330 | 185, 194, 195 |
| All, 100 ms lease | MDS CPU seconds for 10 s of 5,000 saved writes/s | 12.4, 12.2, 13.3 | 12.5, 12.5, 13.2 |

`BenchmarkChangeOfSharedDirectory`, idle machine, 150 ms lease: a mkdir in a directory that 1,200 clients cache takes 24 to
30 ms (at most 52), and 155 ms (at most 176) with a dead one.

## Wrong guesses and faults

- The first version gave each reply its own list of waits. The 1,200 clients that asked again each sorted 1,200 waits under
  the table's lock. One shared barrier took the median from 68 to 33 ms on a busy machine.
- Every layout commit took that lock. A counting filter now skips it for files without a watch.
- A short read checks the size to tell a hole from a truncate. That check must bypass the cache, because a mirror can be
  truncated before the invalidation arrives.
- An idle open kept a removed file charged to its quota, so the next create got `EDQUOT` for up to 1 s
  (`TestRemovalOfClosedFileFreesItsQuotaAtOnce`). Opens of files in a quota are now not reused.
- Three of the 14 protocol mutations survived the simulation at some point. It needed a lost backchannel, a real change
  before an overflow, and short terms.

## Next steps

1. Done: [kernel-cache.md](kernel-cache.md) has the kernel's cache, and the listing of step 3.
2. Each mkdir in a shared directory invalidates attributes that a walk needs only for the mode. With 1,200 mounts, callbacks
   were 10% of the leader's time. Refusing to watch a directory that has just changed would remove those.
3. A cold `git status` makes a request for each file. Several misses in one directory could fetch its listing.
4. Only the clients limit the idle opens at the MDS, to 2,048 each. Cold caches of 1,200 mounts after a restart are unmeasured,
   as is the stall at 60,000 writes/s.
