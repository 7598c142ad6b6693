# The checker's model

## Problem

The checker must judge a record of tens of minutes in bounded memory, with writes whose outcome is
unknown, and without knowledge of the implementation.

## Options

- **One linearizability search over all file data.** Rejected without building it: close-to-open is not
  linearizable. A client rewrites unsaved data, so a reader may see one write, another, and the first again.
- **A regular register for each byte** (chosen). A change lasts from its call to the call that saves it. A
  read may return any change that no visible change follows. That needs no search, and names the wrong byte.
- **Porcupine** for names only, where calls are atomic. Episodes of 120 calls keep the search short.

Episodes share no file, so each record is checked and dropped by itself.

## Wrong guesses

- The first append check trusted the offset that `AppendContext` returns. That offset is provisional. The
  check now parses the final file, which is simpler and also rejects a torn append of a dead client.
- Suspending the load between episodes made all clients wait for the slowest episode. It is now suspended
  between open-to-close steps.
- The first partition dropped held bytes when the client closed the connection, so a client that gave up
  sent no late write. Delivering them, as TCP does, still did not expose the admitted fenced write below.
- Stalls of 40 s in two mutants were blamed on restarts that renew a dead client's grace period. The MDS
  logs showed that grace had ended, and the stalls recurred after a quiet period was added to the faults.

## Mutations, with random faults only

Each mutant of `test/mutation` ran `bench nightly --faults all` with 1 member, 2 mirrors and 60 clients, for
35 to 45 s a run. Runs that an unrelated bug ended are not counted.

| Mutation | Runs that detect it | Check |
|---|---|---|
| Skip the fence | 1 of 1 | `size`, `content` |
| Repair a cleanly reclaimed file | 1 of 1 | `clean_file` |
| Reply before the sync (two entries with one patch) | 1 of 2 | `namespace` |
| Copy under an open intent | 2 of 2 | `liveness` |
| Publish a mirror without comparing it | 3 of 3 | `liveness` |
| Admit a fenced write | 0 of 2 | |
| Grant over an unreclaimed intent | 0 of 2 | |
| Treat a missing reclaim as clean | 0 of 2 | |
| Accept a stale report; drop a stale report; repair before the evidence is synced | 0 of 1 each | |

The causes of the misses were not established. The comparison of digests after each layout return may repair
the divergence before a client reads it. The directed tests in `test/promises` target these mutations.

A passing run was therefore weak evidence for fencing and for the grace rules. The checker detected 5 of these
11 mutations, and "skip the fence" only because it also breaks truncates, before any fault. That one and "repair a
cleanly reclaimed file" were each detected in 6 of 6 further runs, and are entries of `test/mutation`, which CI
runs. The two `liveness` mutants each need a whole timeout, and "reply before the sync" is not reliable.

## Mutations, with the staged restart

The misses had three causes.

- A wrong verdict on a file with identical mirrors changes no byte, and the comparison after each layout return repairs
  different ones. Only the event logs show it, and only if the checker knows which verdict is due. Under random faults
  it does not, because any fault can justify a fence. The first restart is the one fault that occurs alone.
- A killed process keeps its unsynced writes. A reply or a fence that precedes its record is visible only while the
  leader has no quorum.
- The partition delivered a late write and closed the connection at once. With a directed late write, "admit a fenced
  write" was then detected in 2 of 4 runs. With the close 50 ms later it was detected in 8 of 8, so a data server
  evidently drops requests whose connection has ended.

Each mutant ran with 3 members, 2 mirrors and 21 clients, on tmpfs and 12 overloaded cores. Detection took 1 to 11 s.

| Mutation | Runs that detect it | Check |
|---|---|---|
| Skip the fence | 3 of 3 | `size`, `content` |
| Repair a cleanly reclaimed file | 4 of 4, with 1 member | `clean_file` |
| Reply before the sync | 4 of 4 | `durability` |
| Repair before the evidence is synced | 4 of 4 | `repair_order` |
| Copy under an open intent | 4 of 4 | `repair_order` |
| Admit a fenced write | 8 of 8 | `content` |
| Grant over an unreclaimed intent | 4 of 4 | `grace`, `repair_order` |
| Treat a missing reclaim as clean; accept a stale report; drop a stale report | 4 of 4 each | `suspect_file` |
| Publish a mirror without comparing it | 1 of 1, after the timeout | `liveness` |

All but the last are entries of `test/mutation`. That one shows no wrong byte, because the file never settles. The stale
report names only a mirror that has left, so accepting it shows as a missing repair. Its effect on the choice of the
source is left to `test/promises`.

Failed attempts:

- Starting only the two followers, to lose the leader's uncommitted entries, elected nobody: a starting member needs both
  others. `mds_lose_tail` wipes the leader's disk instead. It starts in the second round, so the first keeps its seeds.
- "Reply before the sync" and "repair before the evidence is synced" were missed while the staged clients could connect
  through a follower, which was paused. They now use only the leader.
- With the pause before the kill, one run in three had no private file that was reclaimed. A staged one now always is.
- Running the whole checker inside an emulated guest gave about 200 calls through the mount in a minute, because its Go
  clients used up the guest's processors. With the checker on the host, two guests make about 700.

## Bugs found in the first runs

- A lookup or mkdir returned `ESTALE` when another client removed the entry at the same moment.
- `Unlock` returned `ErrLockLost` after two MDS restarts, to a client that was never cut off.
- An exclusive create ran twice when its reply was lost, another client removed the file, and the MDS restarted.

Three more appeared in 45 further runs of 60 s on tmpfs and 4 cores, with 1 and 3 members and 2 and 3 mirrors. The
other 42 passed. Each fix has a directed test.

- Seed 206: an MDS restart took an interrupted appender's reserved turn, so it got `ErrAppendInterrupted`.
- Seed 218: an exclusive create ran twice when its reply was lost and the lease then expired.
- Seed 403: the client panicked when two MDS restarts interrupted one `Unlock`.

## Seeds 1000 to 1109

110 runs of `bench nightly --faults all --data-servers 5 --duration 40s`, five at a time on tmpfs on a shared machine,
found no violation. Odd seeds had 3 members and even seeds 1. Seeds that are 2 or 3 modulo 4 had 3 mirrors, and the others 2.

| Commits | Runs, all passed |
|---|---|
| `11e8994`, `9b40aad` | 15 |
| `cc746a2` (distrusts a mirror that a revoked writer could reach), `a1914ce`, `d2cedc6`, `1985301` | 49 |
| `6f9f76f` (the MDS waits for a data server's confirmation), `6a3ae6c`, `addb3c7` | 46 |

The runs had 2,427 faults, 31,120 client crashes, 7,365,651 calls, 661,151 saved writes and 37 accepted lease errors.
They checked 100 GiB and compared 45,766 mirror sets. The longest call of a run took 10 to 39 s; those calls were not
traced. No run lost unsynced writes, because it only killed processes.

## Longest calls

Each MDS restart gives a dead client a new grace period, and its files and locks wait until one period ends. The
faults restart the MDS more often than that. The two calls of 32 s in the first runs each ended 5.0 s, which is one
grace period, after the last restart of a series. In 40 further runs the longest call took 12 to 41 s and spanned
1 to 15 restarts. In 23 runs it ended within 1 s of the end of grace, and in 35 within 5 s. The other five, four
contended locks and an append, were not traced.

Six runs of 60 s with 42 clients, seeds 3001 to 3006, logged every call of 2 s or more: 558 calls, of which 115 took
10 to 23 s. Each was compared with the periods in which a server was down or paused, a client of its group was cut
off, a crashed one could still hold a layout or a lock, or grace was active after such a crash or partition.

- Each of the 115 spent at least 5 s in such a grace period. In 112, no interval of more than 0.6 s was outside those periods.
- 26 of the 558 calls, the other three included, had an interval of 1 to 3.3 s outside them. All but one were on a `lock`
  or `append` file. Most directly followed a restart or the end of grace, and many the first restart, in which no client is dead.
- The length and the time match the reserved turn. A reclaimed intent that another writer needs is revoked, and its holder
  keeps the next turn for 3 s, so that it can repeat an append. A holder with nothing to repeat never asks. To end that
  wait, a client must tell the MDS that it is idle, which the reclaim cannot express. A LAYOUTRETURN for each idle file would
  add a record and a verification to the reclaim storm. The wait remains, as a documented limit.

## Linux closes a file with unsaved writes

The third run with Linux guests (seed 5006, 120 s) found a wrong size: a guest wrote up to 19,230,386 and closed, the
other truncated the file 47 s later, and the first then opened it and saw 19,230,386 again.

- Wrong guess: a GETATTR inside the OPEN got `NFS4ERR_DELAY` from a dying mirror, and Linux kept its cached size. A directed
  test of that passed on both kernels. So did 62 rounds of the same calls with data server restarts during the open.
- A load of only small `large` episodes with more truncates failed in 3 of 3 runs, within 40 s. The one trace that was read
  showed writes that ended with `RESET_TO_PNFS`, a `close` that returned without a CLOSE, and those writes again at the next open.
- Directed: with a mirror's server killed during `close`, the call succeeded, and the writes were repeated after 20 s on 6.12
  and 31 s on 6.1. With `fsync`, `O_SYNC` or the mount option `sync`, they were repeated before the call returned.

The first run's own trace did not reach back far enough to confirm that it had this cause. The close sends no request that the
MDS could hold. The documentation had promised too much and now states the limit, and the checker calls `fsync` before it
closes a file on a Linux mount. The three failing seeds then passed, with 100 s of faults each. [The mount option `sync`](linux-close.md)
has since replaced that `fsync`.

## Review of the quiet period

`mds_quiet` waits once in each round until grace has ended. It changes no verdict and no timeout, and a grace period
that does not end is a violation. It makes the expiry of grace occur in every round. It limits a series of restarts
to two rounds, so no run shows that restarts without end block a dead client's files without end. It is listed in
`fault_counts`, although it injects nothing. The change was accepted.

## Run on separate machines

13 virtual machines: 3 MDS members with 2 cores, 8 data servers with 1 core and ext4, and 2 load hosts with 4 cores.
The lease was 8 s, grace 10 s, the recall timeout 3 s and the dead-server timeout 20 s. Each load host ran `--faults
external --timeout 3m`, one with 2 mirrors and one with 3. A second cluster, from a later commit, shared the machines
and the faults for the last 11.5 minutes. The figures are sums over both load hosts.

| | `d8f9c4d` | `156b054` |
|---|---|---|
| Duration; clients | 31 min; 84 | 11.5 min; 42 |
| Power losses: one server; all members; all data servers; all servers | 31; 9; 6; 4 | 12; 3; 2; 2 |
| Partitions, of which one-way | 35, 12 | 10, 3 |
| Pauses; process kills | 11; 31 | 4; 0 |
| Machines replaced with an empty disk | 1 data server, 1 member | 1 member |
| Calls; saved writes | 3,182,840; 469,708 | 526,743; 79,384 |
| Data checked; mirror sets compared | 82 GiB; 26,365 | 14 GiB; 4,573 |
| Accepted lease errors; longest call | 125; 38 s | 17; 29 s |
| Violations; servers that exited by themselves | 0; 0 | 0; 0 |

- A power loss drops unsynced writes. For "all servers", the two roles lost power within 1 s; twice, a partition first
  isolated every server at one instant. The first third of the faults was drawn at random, and the rest was scripted to overlap.
- `repair_order` was applied afterwards to the event logs, with 73,623 fences, and found no violation. The logs were
  moved to a disk that keeps unsynced writes. In the first two minutes a power loss could still drop their ends, and
  the replaced data server's last 40 s are missing.
- Each longest call began while a data server was partitioned from the clients, and an MDS outage followed during it.
- This mode crashes no client and accepts a lease error at any time. Neither commit has the fixes of seeds 218 and 403.

## Final check

### Faults found

| Found by | Effect | Cause | Fix |
|---|---|---|---|
| Seed 7106 at `2a57de9` | A lookup gave `ENOENT` for a name that always existed. | Its GETATTR waited for a lost writer's fence, and a rename replaced the file meanwhile. | `cd850dc` |
| Reading the code for the same kind | A stat of a replaced name, and a link that had taken effect, gave `ESTALE`. | The client repeated the GETATTR by handle after the deletion. | `e635575` |
| A client test at a load average of 170; seed 7100 at `cd850dc` | `ErrAppendInterrupted` for a client that was never cut off. | A restarted data server is a new device. The recall came before its address, so the reserved turn was returned unused. All 8 traced failures of the test had this cause; the seed's was not traced. | `f480f35` |
| A client test at that load | 18 of 150 cleanly closed files counted as repaired. | The client shut down between its close and the fence, and became a lost writer. | `c7526e3` |
| Seed 8230 at `d1df779`, on separate machines | A create returned another inode number than a lookup had shown. | See below. | None |

Each fix has a directed test. After them, seeds 7100 to 7106 passed.

In seed 8230, a partition of 12 s hid the reply to a create, and the lease expired. Another client looked the file up and
replaced it by a rename, which deleted it. The repeated OPEN then got the [unlinked replacement](exactly-once-across-restart.md),
whose number is new. With the original number in that one reply, the 127 calls are linearizable, so the create took effect
once and no name was wrong. Reusing the number would revive a deleted file's handles. The other options, not built, are
to keep such a file while its replay record lasts, or to fail the create with an error of the expired lease.

### One machine

The product code of all these runs is that of `c7526e3`. The faults lasted 120 to 440 s in each run, on an overloaded machine.
No run had a violation.

| | Go clients | With FUSE mounts | With Linux 6.1 and 6.12 |
|---|---|---|---|
| Seeds | 7n00 to 7n03; 7301 to 7306 | 7n04 and 7n05 | 7n06; 7310 without `sync` |
| Runs | 26 | 5, of two checkers each | 6 |
| Faults; client crashes | 2,962; 17,097 | 927; 3,830 | 588; 1,675 |
| Calls, of which through mounts | 3,300,647 | 3,557,875; 1,878,526 | 382,366; 13,646 |
| Saved writes | 320,445 | 460,586 | 30,940 |
| Data checked; mirror sets compared | 53 GiB; 22,135 | 70 GiB; 27,569 | 4 GiB; 2,118 |
| Accepted lease errors; longest call | 53; 48 s | 6; 31 s | 0; 61 s |

Here n is 1, 2, 4, 5 or 6. The FUSE runs lose no disk. The simulation's seeds 20,000,001 to 21,000,000 found
[one fault of its own oracle](simulation.md#wrong-guesses), and passed after its correction.

### Separate machines

Commit `d1df779`, with the same product code, on 11 virtual machines: 3 members and 6 data servers with 2 cores, and 2 load
hosts with 4. The timeouts were those of the earlier run, and `--timeout` was 4 minutes. Each load host ran one checker with Go
clients and one through two FUSE mounts, with 2 mirrors on one host and 3 on the other. The gateways shared two data servers' machines and faults.

| | Seeds 8218 to 8221 | Seed 8230, through gateways | Seeds 8318 to 8321, directly afterwards |
|---|---|---|---|
| Duration; clients | 31 min; 168 | 25.5 min; 42 | 200 s; 168 |
| Power losses: one server; all members; all data servers; all servers | 23; 9; 4; 17 | Those of its period | 5; 0; 0; 3 |
| Partitions, of which one-way | 47, 13 | | 7, 0 |
| Pauses; process kills | 17; 11 | | 5; 0 |
| Disks wiped; machines replaced (half of each were members) | 2; 2 | 2; 2 | 0; 0 |
| Calls, of which through mounts | 4,698,813; 1,141,634 | 1,070,500 | 602,619; 149,547 |
| Saved writes | 748,096 | 172,458 | 93,749 |
| Data checked; mirror sets compared | 155 GiB; 43,510 | 35 GiB; 9,370 | 17 GiB; 5,527 |
| Accepted lease errors; longest call | 100; 32 s | 12; 31 s | 0; 17 s |
| Violations | 0 | 1 | 0 |

- Minutes 16 to 20 had load but no fault, because a schedule was rejected. The last column makes up for most of them.
- `repair_order` found no violation in the data servers' 171,520 events. The last seconds of the destroyed server's log are missing.
- No server or mount exited by itself. The machines' kernel has no NFS client.
