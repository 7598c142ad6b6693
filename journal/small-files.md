# Small files

## The mix of `bench tasks`

The source is `strace -ff -y -e trace=%file,%desc snakemake --cores 2` on `test/pipeline/Snakefile`, after
`generate-reads run 50000 5000 2`. It runs 8 jobs.

| For each job | Trace | Benchmark |
|---|---|---|
| Software: opens, lookups of missing names, `stat` or `access` | 26 of 25 files, 17.5, 5.6 | 26 of 26 files, 18, 6 |
| Inputs: opens, bytes read | 2, 768 KB | 2, 786 KB |
| Outputs, `fdatasync` | 1, 0.75 | 1, 0.75 (`fsync`) |
| The engine's small files, renames | 2.4, 2 | 2, 2 |
| `mkdir`, `unlink`, `utimensat` | 1.5, 1.5, 1 | 1, 1, 1 |
| The engine's `stat`: found, missing | 34, 8 | 34, 2 and the polls |

The deliberate differences: the two temporary SAM files are omitted, because they would make this a test of bandwidth. The
engine's own start (1,700 opens) happens once for a run, and is omitted. The trace shows no page faults, so a library is read
as 16 KiB. The executor writes the result record, as on a cluster, so that the engine has something to poll.
The skew of the inputs and the 256 work directories (Nextflow's layout) are assumptions, not measurements.

## Sequential steps for each file

A client that printed every compound, beside `mount --log-requests`, gave these counts. A step is one round trip that the
caller waits for, to the MDS or to the mirrors. The number in parentheses is those that also wait for a sync. "Before" already
has the metadata cache.

| Tool | Before | After | What remains |
|---|---|---|---|
| `tar -x` as root | 8 (7) and a recall | 5 (5) | Create, data, commit with mtime, chown, chmod |
| `tar -x` as another user | 6 (5) and a recall | 3 (3) | Create, data, commit with mtime |
| `cp -a` | 7 (6) and a recall | 4 (4) | The same, and chmod |
| `cp -r` | 3 (3) | 3 (3) | Create, data, commit |
| `rsync -a` | 15 (8) and a recall | 13 (7) | 5 lookups and an OPEN of the released file, which is still open for writing at the MDS |
| `make`: write, then `mv` | 7 (4) | 7 (4) | 3 such lookups |
| SQLite, one transaction | 28 | 23 | 8 lock changes, 3 saves, the journal's create, chown and removal, 6 lookups or `fstat` calls |
| `rm -rf` | 1 (1) | 1 (1) | |
| `mirrorfs cp`, counted in the source | 7 (5) | 6 (4) | Lookup, create, data, commit with attributes, close, rename |

Commit 25c4cba then made `fstat` exact, which gave about 4 requests back to each SQLite transaction. All times below precede it.

## The changes

- **SETATTR shares the compound of the commit and the layout return** (1d8e1f5). An explicit mtime made the MDS recall the
  caller's own layout. Admitting it under the intent was rejected, because a later revocation takes the mtime from the
  mirrors. Returning the layout first changes no rule of the MDS. Two traps appeared. A compound with layout operations
  was not replayable, so a truncate could run twice across a restart. And a SETATTR that waits for a recall blocks the
  update that would return that layout, so it now gets `NFS4ERR_DELAY` and is sent again alone.
- **A SETATTR's result is cached.** The watch began before the change and was invalidated by it. That saves one lookup for each
  change by path: tar needs 3 steps to finish a directory instead of 5 or 6.
- **LOCK carries a GETATTR**, which the mount needs to revalidate its pages: 5 steps of each SQLite transaction.
- **`mirrorfs cp` sets the attributes before the close** (9af9f7c), which pays for the rename from the temporary name.
- **Chains** (651ac52). Appends and unaligned overwrites must not overtake each other, and each waited for the previous one's
  sync. The order is needed only for visibility and for the log, so up to 16 now share a sync. Overwrites travel in one call.
  Appends are one UNSTABLE WRITE after another, because each can fill a message and because a refusal must prove that the append
  is absent. So an append stream still pays one network round trip for each MiB. Announcing a run of appends as one would
  let them travel in parallel, but an MDS restart would then fence every streaming file. `test/simulation` sends no chains.

The first four were counted one by one, but timed only together. Chains were timed alone, on a busy machine, in 3 alternating
runs of `bench/posix.sh mirrorfs DIRECTORY ordered_writes`:

| Seconds | 035220a | Before chains | With chains |
|---|---|---|---|
| Append 256 MiB | 0.36, 0.47, 0.38 | 0.98, 0.85, 0.98 | 0.41, 0.45, 0.45 |
| 2,000 random overwrites of 1,000 bytes | 0.88, 0.84, 0.75 | 3.02, 2.95, 2.93 | 0.72, 0.80, 1.03 |

That `Write` waits for a grant adds no step: a create brings its grant, and otherwise the LAYOUTGET only moves before the write.

## One machine

32 cores, nothing else running, `bench/posix.sh`, 3 alternating runs. The host took much CPU time in the first runs: the cores
waited 212, 107 and 20 s beside 035220a and GlusterFS, and 166, 33 and 11 s beside 651ac52 and CephFS. The third values are
the best comparison.

| Workload | 035220a | 651ac52 | Peer |
|---|---|---|---|
| Untar of 1,278 entries as root, s | 7.61, 8.48, 7.16 | 8.86, 5.88, 5.40 | CephFS 5.67, 5.08, 4.97 |
| With another user's defaults | 5.94, 7.15, 5.33 | 4.24, 3.88, 3.51 | 3.87, 3.46, 3.80 |
| `rm -rf` | 2.09, 2.39, 1.77 | 1.33, 1.31, 1.20 | 3.16, 2.82, 3.01 |
| `cp -r` | 1.24, 1.14, 1.02 | 1.35, 1.14, 1.03 | 1.15, 0.96, 1.04 |
| `rsync -a` | 1.75, 1.88, 1.70 | 1.89, 1.55, 1.37 | 1.07, 0.87, 0.92 |
| SQLite, 50 transactions | 1.04, 1.01, 1.00 | 1.13, 0.93, 0.83 | 1.31, 1.37, 1.40 |
| `make`, 100 targets | 1.10, 1.11, 0.93 | 1.24, 0.97, 0.93 | 1.68, 1.63, 1.72 |
| Append 256 MiB | 1.06, 0.42, 0.37 | 0.55, 0.42, 0.45 | |
| Unaligned overwrites | 1.33, 0.77, 0.72 | 0.72, 0.65, 0.69 | |
| `mirrorfs cp`, 2,000 files | 0.56, 0.37, 0.33 | 0.54, 0.36, 0.35 | |
| Create + 16 KiB + fsync + close, files/s | 3,860, 4,279, 6,538 | 2,647, 6,183, 6,758 | GlusterFS 1,051, 2,028, 2,018 |
| 4 KiB append + fsync, writes/s | 11,713, 22,958, 33,017 | 16,311, 32,885, 36,354 | |
| `bench tasks`, 4 mounts, tasks/s | 37, 64, 113 | 61, 103, 144 | |

**The roofline.** A durable step takes about 0.9 ms here (`rm -rf`), of which a bare `fdatasync` is 0.15 to 0.3 ms. Untar takes the
number of its steps times that. Twice the speed of CephFS means 1.9 ms for each entry, or 0.4 ms for each of root's five steps.
With 64 threads a step takes 3 ms, and the CPU profiles of the MDS and the mount are flat; the likely cause is that seven logs
sync on one disk.

## Separate machines

One run each, shortly before 9af9f7c, with 3 members of 8 cores and 8 data servers of 2. The software network had a round trip of
3.4 to 4.5 ms by TCP connect, not the 2 ms of the targets. Processors differ by up to 2x. Files are 6 directories deep.

| ms for each file, idle | 035220a, a follower | Now, the same follower | The other follower | The leader |
|---|---|---|---|---|
| `rename` after a write | 71 | 23 | 26 | 17 |
| Untar as root | 85 | 57 | 71 | 51 |
| Untar with another user's defaults | 66 | 34 | 46 | 32 |
| `cp -r` | 41 | 38 | 44 | 31 |
| `rm -rf` | 23 | 14 | 19 | 10 |

A step at the MDS is 2 round trips through the leader and 3 through a follower. At 2 ms, the floor is thus 8 or 12 ms for a
`rename` with its lookup, 18 or 26 ms for root's untar, and 10 or 14 ms for another user's.

`bench tasks` ran on 1,200 mounts, 75 on each of 16 hosts with 8 cores, in a closed loop. It created 1,493 files/s with cold caches
and **2,185 files/s** in the next 15 s, with no error, wrong byte or stale lookup. By host, `open` had a p50 of 0.5 to 0.8 ms and
a p99 of 115 to 152 ms, and a create a p50 of 62 to 97 ms. The target is 20,000/s. There are two limits:

- One host alone saturates at 275 files/s, or about 70 ms of CPU time for each task, two thirds of it in the kernel. A task
  walks about 115 paths, and each component is a FUSE request, because the kernel caches no names.
- The leader used 3.5 cores, or 1.6 ms for each file, with a flat profile: 10% for callbacks and 7% for watches. Each `mkdir`
  in a shared directory invalidates that directory's attributes on every host that walks through it.

## Tried or rejected

| Idea | Result |
|---|---|
| Pass LOOKUPs to other goroutines while the FUSE device has a backlog | 116, 135, 173 tasks/s against 130, 148, 157 on a busy machine: no gain |
| No pause between a data server's syncs | 6,069, 6,531, 7,239 creates/s against 5,407, 7,521, 5,935 there: within the noise |
| Delay chown and chmod until the close | Not built. It saves 2 of root's 5 steps, but a change that has returned would be invisible to other hosts. |
| LAYOUTCOMMIT beside the WRITE | Not built. It saves 1 step, but the commit could carry no receipt, by which the MDS detects an old disk. |
| Answer a create before its sync | Not built. The reply would reveal metadata that is not durable. |

## Fewer requests, with the kernel's cache

The counts come from a client that prints each compound and callback. [fair-sharing.md](fair-sharing.md) has the queues.

| Change | Own gain |
|---|---|
| A batch of commits acknowledges invalidations (bcaeb04) | One callback less for each new file. The create's reply carried an invalidation, nothing acknowledged it, and the commit then waited for a callback to its own client. |
| A file that only mounts write is watched, and its create and first commit refresh it (the same commit) | Steps of `rsync` 14 to 8, of an SQLite transaction 23 to 17, of a `rename` after a write 2 to 1. With the first change, a task fell from 35 requests and 9 callbacks to 30 and 7.6. |
| A rename or link refreshes its new name (2568f31) | The next lookup of that name is cached. Not timed. |
| No background renewal beside a request (2919ed5) | Requests of a task on 1,200 saturated mounts 74 to 50; 1,827 and 1,921 to 1,991 files/s, which is within the noise |

A lease for the only writer was the plan. It was unnecessary: a commit already invalidates like any other change, and a watch ends
with its first invalidation, so a file that is only written pays nothing after its second commit.

**The guess that fewer requests would make these tools faster on one machine was mostly wrong.** Three alternating runs on an
idle machine, without and with bcaeb04 and the fair queues. The host took much CPU time in the first pair.

| | Before | After |
|---|---|---|
| Untar as root, s | 5.51, 6.28, 5.14 | 6.46, 5.33, 5.86 |
| `rsync -a`, s | 1.46, 1.43, 1.26 | 1.32, 1.22, 1.14 |
| SQLite, s | 0.91, 0.87, 0.84 | 0.91, 0.77, 0.74 |
| `make`, s | 0.93, 0.96, 0.84 | 0.89, 0.81, 0.79 |
| Creates/s | 5,871, 6,965, 7,427 | 5,678, 6,934, 6,499 |
| The MDS's CPU time for each, µs | 439, 431, 403 | 486, 463, 478 |
| 4 KiB appends/s | 24,136, 40,840, 42,363 | 30,792, 41,957, 36,665 |

So the two refreshes cost the MDS a tenth more for a file that nobody looks at. They stay, because the kernel now sends a GETATTR
after each CREATE, which would otherwise be a fourth step.

### One machine: where a step's time goes

A system-call trace of one `fchmod` in `tar`, on an idle machine, slowed to 1.39 ms by the tracing:

| Part | µs |
|---|---|
| The mount wakes, builds the request and sends it | 360 |
| The MDS executes it and proposes the commit | 270 |
| Log write and `fdatasync` (140 to 180 in a loop of fio) | 350 |
| The MDS replies, and the mount wakes | 160 |
| The mount replies, and `tar` wakes | 250 |

No part is large, and these bounds confirm that. Each is seconds for an untar of 424 entries, in two rounds:

| Default | `GOMAXPROCS=1` | All processes on one core | Servers on tmpfs |
|---|---|---|---|
| 3.26, 2.44 | 2.86, 2.60 | 2.47, 2.00 | 1.88, 1.98 |

Removing every wake-up of another core would gain 1.3x, and a free sync 1.5x, where the target needs 2.4x. O_DIRECT for the MDS log
would save about 10 µs by fio. With 64 threads, a create takes 9 ms: 1.6 ms in the MDS, 1.9 in the DS, 1.4 in the commit, and
the rest in the mount and the kernel. It costs 2 ms of CPU time, half of it in the mount.

### Separate machines

3 members and 30 client hosts of 8 cores, and 36 data servers of 2, on a software network, at 2568f31. Processors differ by up to 2x.

| Idle cluster, ms, the median on each of 4 hosts | |
|---|---|
| TCP connect | 1.4, 1.8, 1.8, 2.6 |
| First `open` of another host's file | 7.7, 6.8, 6.5, 12.1 |
| The next `open` | 0.48, 0.47, 0.13, 0.34 |
| `rename` after a write | 8.0, 8.1, 8.1, 10.3 |
| Untar of `crypto/tls` as root, for each entry | 46, 47, 42, 51 |
| With another user's defaults | 33, 27, 27, 30 |
| `rm -rf` | 10.1, 9.7, 9.1, 11.3 |

The first three hosts ran at the same time, and partly beside 53 tasks/s. A durable step takes 8 to 9 ms: two round trips, and the
slowest of three syncs.

`bench tasks` ran on 1,200 mounts for 8 to 12 s, once for each figure, with no error, wrong byte or stale lookup.

| Tasks in progress | Files/s before 2919ed5 | With it | `open` p99 by host, with it, ms |
|---|---|---|---|
| Open loop, 300 tasks/s | | 862 | 36 to 54 |
| 360 | 1,456 | 1,504 | 46 to 69 |
| 660 | 1,969 | 1,997, 1,919, 1,814 | 59 to 96 |
| 1,200 | 1,921, 1,827 | 1,991 | 109 to 156 |

**That is no faster than the 2,185 files/s above**, although the client hosts are now two thirds idle. The guess that they were the only
limit was wrong. The leader's host uses 4.2 to 5.6 of its 8 cores, over one of them for its tunnel. It receives 33,000 TCP segments
a second and sends 44,000, and its round trip to most of its peers is then 8 to 10 ms. A request crosses the network three times. The MDS
spends about 130 µs on each, with a flat profile: callbacks 9%, the lock of the watches 5%. At 50 requests for a task, seven cores
would give 3,200 files/s. 20,000 files/s allow 1 ms for a task, which is less than its 11 changes cost.

With warm caches on an idle cluster, a task makes 32 requests: 11 changes, 11 lookups, 3 opens, 5 returns and closes, and 2 confirmations
of a read. The runs above also had cold inputs and work directories, and renewals.

| SIGKILL of the leader, one run each | Longest `open`, create or `rename` of a task | Longest stall of the nightly load |
|---|---|---|
| 210 tasks/s | 0.48 s | |
| The same beside 5,000 nightly writes/s; 800 of the 1,200 clients had missed their start | 0.75 s | 0.66 s on the one host that was read |
| The same beside 24,000 writes/s of 1,200 clients with 24,990 open files | 1.17 s | 1.25 s |
| 1,200 tasks at once on new mounts, 3.5 s after the commands began | 0.68, 0.68, 0.62 s | |

Without a kill, the last load had calls of 0.70 to 1.11 s, so the restart adds nothing visible to it. The third load had
waits of up to 0.5 s before the kill. The full 60,000 writes/s were not tried on these 36 data servers.

## State

| Row | Target | Figure | Limit |
|---|---|---|---|
| Tasks on 1,200 mounts | 20,000 files/s, `open` p99 50 ms | 1,997/s and 93 ms: **missed** | The leader: 50 requests of 130 µs for a task |
| `open`, cached `open`, `rename` at 2 ms | 8, 0.2 and 12 ms | 7.3 ms (worst host 12.1), 0.4 ms (**missed**), 8.1 ms | |
| Untar at 2 ms | 20 ms | 47 ms, or 29 without owners: **missed** | 5 or 3 steps of two round trips and a sync. The round trips alone take 18 ms. |
| Untar, `rm -rf` against CephFS | 2x | 0.84x: **missed**; 2.3x | 5 steps of 0.9 ms |
| Create against GlusterFS | 6x | 2.8x: **missed** | 3 steps of 3 ms |
| Append against GlusterFS | 8x | 5.7x: **missed** | 2 steps of 3 ms |
| Restart stall | 1 s | 0.68 s at a mass start; 1.25 s beside the nightly writes: **missed** | The leader's headroom |

Pre-granted intents would save nothing, because the intent already shares the create's sync. A pre-granted create, or an owner and mode
that wait for the close, would return before other hosts can see them. A commit cannot carry the CLOSE, because FLUSH does not say
whether another descriptor remains. These three were rejected on paper.

## Next steps

1. Take requests off the leader. Forwarders could answer lookups under their own lease. A lookup of a small file could also open it, and
   a read layout could end with the next request instead of its own.
2. Overlap the data with the commit. That is the only one of the three steps that the invariants leave, and needs a provisional size and
   a later receipt.
3. Send the truncate and the LAYOUTGET of an `O_TRUNC` open with its OPEN. That saves 2 of 6 steps, and needs a replay record.
4. Model chains in the simulation.
