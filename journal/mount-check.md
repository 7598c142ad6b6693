# Independent check of pushes, cached `O_RDWR` and `ETXTBSY`

The author of this check wrote none of [that code](pushed-file-versions.md). Runs used Linux 7.3 unless stated, at load averages of 14 to 270 on 32 cores. The control is ca1c134a.

## Defects

| Trigger | Result | Control | State at 993b1044 |
|---|---|---|---|
| Three hosts append to one file and follow it | Stalls of 2 s beside 12 of 14 kinds of call | None | Fixed in three steps |
| Two untraced mounts `cp` to one name | 7 of 100 failed; `ESTALE` for any overlapping `echo >` | None | Fixed. Without `O_TRUNC`, the write gets `EINTR`. |
| A mount is paused or killed after a program has exited; three hosts keep starting a script | False `ETXTBSY`; for the script in 11 of 15 opens | None | Fixed |
| A reader is cut off from the data servers | Commits of its other open files waited for up to 2 s each | None | Fixed |
| `O_DIRECT` read into a mapping, beside remote truncates | 11,628 of 16,384 pages lost; 0 to 21 after the first fix | None | Fixed, 3 runs of 3 |
| That first fix, and an untraced `RWF_APPEND` after a truncate | Written at the old end | The same | Fixed |
| SIGSTOP during a notification | `node pause` timed out; 1 of 60 pauses | 0 of 60 | Changed, not run again |
| Racing untraced `RWF_APPEND` after `O_TRUNC` | 8 of 200 records lost | 100 | Open |
| `sendfile` after a remote truncate, beside a writable mapping | Truncated data | The same | Open; right at 29e4934b |
| A paused mount has an idle read-only open | A writer waits 2 s, once | 0.02 s | Open |

**Reads and a mapping beside a local `O_RDWR` extension and remote truncates.** Failed runs of 25 s:

| Version | No fault | MDS pauses of 2.6 s | Symptoms |
|---|---|---|---|
| Control | 1 of 2 | 2 of 4 | Zeros |
| e4451381 | 0 of 8 | 3 of 5 | Zeros, SIGBUS |
| d9d130be | 5 of 5 | 3 of 3 | Zeros, SIGBUS, short reads |
| 993b1044 | 7 of 7 | 6 of 6 | The same |
| 993b1044, if `beginTruncate` also waits while a write grant is awaited | 0 of 3 | Not run | |

## Runs without a violation

| Load | Runs |
|---|---|
| History of Go clients and three mounts, with kills, pauses, partitions and lost replies | 80,323 calls and 71 faults at 29e4934b; 86,503 and 67 at d9d130be |
| The checker through three mounts, with restarts and mount pauses | Seeds 9101 and 9102, at those commits |
| `test/fuse`, with six model seeds from 9100 and from 9200 | 89 and 92 tests |
| The scripts of the fixed rows | 18 at each of those commits; six on 6.1 and on 6.12 at 29e4934b |
| Three mounts change a file in turn (lock, reopen or `fsync`), against a model | 28 runs up to 993b1044: six in 6.1 and 6.12 guests, six untraced, one with a mount of the control |
| Appenders and followers, mostly with SQLite and `exec` | No wrong byte; the stalls above also gave five false `ETXTBSY` at 29e4934b |
| A Linux NFS guest beside two mounts, through an MDS restart | Twice direct, twice relayed |
| 99 mounts follow one file with `sendfile` | No missed append. A synced append took 23 and 35 ms, against 2.5 and 5.1 without readers. |
| The host of a running program dies | Writable at once if it restarts; 91 s after an MDS restart if it does not |

One more model run failed on that `node pause`. Errors in the check itself spoiled a few: a fault injector inherited a descriptor and waited for
the MDS that it had killed, and three scripts had wrong commands. The first four versions of the `O_DIRECT` test lost nothing.

**Checked:** Close-to-open, No stale reads, No late writes, Append, Truncate, Allocation, Holes, Growing files, Mappings, Exactly once, Rename,
Exact cache, Locks, Modification time, Quotas, Trash, Identical mirrors, No errors, and SQLite. The open defects break Append, Truncate and No stale reads.

**Not checked:** power loss, lost or old disks, damage, restore, forwarders, the other repair promises, unprivileged mounts, and faults or untraced mounts on 6.1 and 6.12.

## Cost

Medians in µs, as ranges of three alternating runs on tmpfs at e4451381. Creates, small reads, `exec` and appends from three hosts had overlapping ranges.

| Call, on `O_RDWR` | New | Control |
|---|---|---|
| Append of 100 bytes | 14 to 37 | 59 to 95 |
| Read and overwrite of 100 bytes | 72 to 269 | 625 to 682 |
| Overwrite of 100 bytes | 42 to 165 | 15 to 19 |
| The same, in an evicted page | 2,281 to 2,705 | 31 to 41 |
| Write of 1 MiB | 1,662 to 2,212 | 1,198 to 1,618 |
| Another host's synced append | 4,413 to 4,690 | 1,254 to 1,411 |
| SQLite query | 5,215 to 6,508 | 3,101 to 3,697 |
| SQLite insert | 25,335 to 28,368 | 20,781 to 22,423 |
