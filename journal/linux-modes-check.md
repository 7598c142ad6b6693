# Independent check of relayed and direct Linux hosts

**Problem.** The [relay](relayed-linux-hosts.md), the [size refresh](linux-size-refresh.md) and the [shorter marks](linux-sync-hosts.md) were tested only by their authors.

**Method.** A 6.1 guest, a 6.12 guest and a FUSE mount each ran up to 12 processes on shared files, and recorded every operation: locked appends (`fcntl`, `flock`, `O_DIRECT`, an exit
without `close`), SQLite, a mapped counter, truncates under a lock, rewrites under a lock file, copies of up to 6 MB without `fsync`, and writes into quotas.
The machine was overloaded. Every count below is one run unless stated.

- **Checked:** Server loss, Close-to-open, No stale reads, Truncate, Mappings, Locks, No space and Quotas (byte quotas only), Applications (SQLite),
  Identical mirrors, No errors, Maintenance, Two members, and that an unsaved write undoes no saved one.
- **Only by the project's checker:** old disks, a crash of all nodes, and Go clients that are cut off.
- **Not checked:** power loss, damage, a full cluster, restore, trash, holes, ACLs, times, the order of repair, forwarders, partitions or the death of a Linux host, and `nconnect`.

## Runs under load

The faults were pauses, crashes and the loss of a data server, and MDS restarts. No check found a lost saved byte or a wrong read.

| Commit | Hosts and faults | Operations | Longest operation | Errors |
|---|---|---|---|---|
| 53eda8db | Relayed | 2,894 | 51 s (find 2) | The test's own: Linux refuses `O_APPEND` with `O_DIRECT`. |
| 53eda8db | Direct | 2,399 | 33 s; with `O_RDWR` 151 s | The same |
| 53eda8db | One of each, also a failover | 1,587 | 59 s; with `O_RDWR` 156 s | One `O_DIRECT` write returned 0 on 6.1, a known issue. |
| 9a4d1440 | Relayed, also failovers | 5,091 | 9 s, in a pause of 8 s | None |
| 9a4d1440 | Direct, no fault | 1,416 | 10 s | None |
| 119c72ce | Direct, no shared `O_RDWR` file, also a failover | 2,622 | 14 s | None |
| 82225f67 | That load; `linux-sync` changed four times, a pause and a restart | 1,500 | 123 s (find 5) | One `EIO` at a full quota |
| 53eda8db | Upgrade without `linux-sync`; mounts without and with `sync` | 2 runs | Over 200 s in both (find 5), so the final contents were not checked | `EIO` at quotas |
| ca1c134a | Control: the same restarts, without `sync` | 1,250 | 107 s | `EIO` at quotas, and one quota exceeded |
| 119c72ce | Upgrade with `linux-sync` and `sync`; no quota or shared `O_RDWR` file | 1,867 | 17 s | None |

The project's checker passed all six runs with 60 s of faults: seeds 9101, 9103 and 9105 relayed, and 9102, 9104 and 9106 direct. The last seed of each mode ran at 119c72ce, the others at 53eda8db.
A refresh worked after each of 11 changes of the file's name or mode when relayed. With layouts, 8 passed, and the test's timeout of 70 s then ended it after an MDS restart with an `O_RDWR` descriptor.
A kill in a write undid nothing when relayed (0 of 40) or beside MDS restarts (0 of 40), both at 82225f67.

## Finds

None needs a server fault, and each is worse than ca1c134a. The load showed only the waits. The losses came from reading which cases the new code omits.

| | Hosts | Trigger | Result | ca1c134a | Later |
|---|---|---|---|---|---|
| 1 | Direct | A lock holder is killed in a `write` during the refresh of another file. | Its write-back overwrote 1 of 40 saved appends, in both runs. | 0 | 0 at 82225f67 |
| 2 | Both | A host refuses a lock notification during a refresh. | Locks took 31 s. | 0.1 s | 0.3 s at 82225f67 |
| 3 | Relayed | Appends under a separate lock file, beside a rename or `setxattr` | 18 and 7 of 200 were lost; with the rename on knfsd, 99. | 0 and 1 | 0 and 3 at 9a4d1440 |
| 4 | Direct | A host keeps a file open with `O_RDWR`, and refreshes another each second. | A reader still waited after 101 s, and `status` counted no flush. | 1 s | Open at 993b1044 |
| 5 | Upgraded | The same with `O_WRONLY`, on an old mount without `linux-sync` | A reader still waited after 21 s. Two such hosts kept renewing their marks. | 1 s | Open at 993b1044 |
| 6 | Direct | Find 1 with a separate lock file | 5 of 120 were overwritten at 82225f67. | 0 | 0 in three runs with its fix |
| 7 | Direct | The fix of find 1 takes any unlock near a refresh for an exit. | 22 of 40 appends to write-only logs waited for over 20 s. | 0 | Open at 993b1044: 7 of 40 |

Finds 1 and 4 to 7 have one cause: a refresh is a state recovery, in which a host with layouts can skip a flush. That was rare, and now follows most handovers of a lock.

## Changed tests

- Tests of layouts still get layouts. Declaring `linux-sync` in the unit tests of `nfsserver`, which are now relayed, covers no further statement.
- Tests of dirty pages changed from `O_WRONLY` to `O_RDWR` or to `sync`. That follows the declaration, but none was added for a process that is killed in a `write` on a real kernel (finds 1 and 6).
- The attribute barrier was deleted with its unit tests, and no script had a lock on another file (find 3).
- `TestPipelineSurvivesServerDeaths` now starts each fault once a file has a mirror, instead of while it has a write intent. It is stricter in the files that it compares.
- `TestMountReconnectsFromPrivilegedPort` is relayed in its "direct" runs too, because its cluster declares nothing. It does no file I/O.
