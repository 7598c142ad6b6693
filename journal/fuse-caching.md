# What the FUSE mount lets the kernel cache

The delegations and `--name-cache` below were replaced by the [exact client cache](client-cache.md).

## Problem

An open must see every write closed before it on any host, and a name created elsewhere must be
visible at once. The server sends no invalidations. Each uncached name costs one round trip, and
under write load that reply waits for the metadata log's group commit.

## Names

| Option | Result |
|---|---|
| No name cache | Exact. One round trip for each path component. |
| Cache directories in the mount process, under [delegations](#directory-delegations) | Exact. **The default.** |
| Cache found names, with READDIRPLUS | `stat` after a listing can be stale, so a poller can see `.exitcode` and then an output's old size. Kept as `--name-cache`. |
| Cache directory names, and check the path again in the compound of the final lookup | Not built. A mismatch can answer ESTALE, which makes the kernel walk again. But `chdir` and `stat` of a directory send no final request, so a process could enter a directory that was already replaced, and stay there. |
| Answer directory lookups from a cache in the mount process, without a recall | Not built. A LOOKUP does not say whether it is the last component, so `mkdir` would get EEXIST for a directory that another host has removed. |

Measured alternately with 6 data servers, 4 mounts and one disk, on 32 cores that other work kept at
a load average near 90. Only the ratios mean anything.

| Workload | No name cache | `--name-cache 1s` |
|---|---|---|
| Create + 16 KiB + fsync + close, 64 threads, files/s | 1,672, 1,514, 1,811 | 2,446, 2,031, 1,728 |
| `ls -l` of 5,000 entries, s | 5.3, 4.9, 4.9 | 0.12, 0.12, 0.11 |

An exact and fast `ls -l` needs the server's help: a lease on a directory and on the attributes of
its entries, recalled before a change. [fuse-speed.md](fuse-speed.md) describes the stat-ahead that
the mount uses instead.

## Directory delegations

A create two directories down made three lookups at the MDS, and `cp -r` out of a mount six for each
file. A delegation covers one entry, or one directory's attributes, for 100 ms.

| Option | Verdict |
|---|---|
| GET_DIR_DELEGATION of RFC 8881 | Rejected on paper. It lasts until it is returned, so a dead mount would block a directory for a lease period, and a restart would need durable records and grace. Linux would ask for it too. |
| A short delegation without a recall | Rejected on paper. Each change of a polled directory would wait for the expiry. |
| A short delegation with a recall | **Built**, as two private operations. The expiry bounds the wait for a dead holder. A new leader waits 100 ms instead of reading records. |
| The same, with the kernel as the cache | Not built. The kernel starts an entry's timeout when the caller wakes, so a paused mount or caller could outlast the delegation. A create also invalidates its directory's attributes, which turns the saved LOOKUP into a GETATTR. |

- The request precedes the LOOKUP or GETATTR that it covers, in one compound. A recall that overtakes
  the reply raises a generation number, which voids the grant.
- The client finds its own changes by inspecting each compound, so no call site names what it changes.
- The kernel looks a name up before it creates it. The first create in a directory therefore lists it,
  if it is small, and the client keeps hashes of the names for as long as each `change_info` continues
  the previous one. A name without a hash is missing.
- A subject is refused for 250 ms after a recall. The first value, 2 s, left the top directory of the
  create workload uncached for most of a run, because four mounts had just made subdirectories in it.
- A third subject, the name `.`, covers a directory's permissions, and each SETATTR recalls it. The first
  version had none, and meant to check each caller again within 200 ms. The attributes cannot serve, because
  every create changes them.

## Data

The page cache is write-through. With the kernel's write-back cache the kernel owns the size and
mtime and ignores other hosts' changes to them.

An open compares the change attribute with that of the cached pages, and invalidates by notification
before it replies. Omitting `FOPEN_KEEP_CACHE` is simpler, but the kernel acts on it after the reply,
so a concurrent second open could read old pages. The notification has a cost: it waits for page
locks uninterruptibly, so a mount process that is killed while one of its reads holds such a lock
cannot exit until the connection is aborted. The local cluster aborts it.

`AUTO_INVAL_DATA` is off, because it drops the whole cache after the host's own writes.
`EXPLICIT_INVAL_DATA` is off too: with it, a cached last page would keep its zeros when the file grows.

## Faults that the tests found

- An open failed with ESTALE while its name was replaced in a loop. FUSE opens by node, one round trip
  after the lookup, and the kernel retries once. The repeated lookup now opens the file by name and
  holds it for a second. The first fix pinned only one lookup and still failed; the kernel looks a
  replaced name up twice, and a lookup can itself race with the deletion.
- The guess that the server clears the setuid bit at the layout commit was wrong for a root mount:
  commits are batched under the mount's credentials. The mount now clears the bit before the write.
- `flock` right after `close` can fail, because the kernel does not wait for RELEASE. A conflicting
  request on the same host now waits for it.
