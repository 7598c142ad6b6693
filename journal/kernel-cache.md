# Letting the kernel cache names exactly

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
- `PYTHONDONTWRITEBYTECODE` was set here, and the benchmark's copy has new mtimes. `import pandas` thus compiled every module on the mount but not
  on the local disk. The earlier figures may include that. The benchmark now removes the variable.
