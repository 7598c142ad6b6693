# du and find on the MDS

## Problem

`du` through a mount read 5,500 files/s, or two hours for 40 million files, and nothing purged scratch space by age.
The targets: `du` of 10 million files in under 1 s, and 1 million files/s for `du --by-user` and `find`, without a delay for clients.

## The walk

Only the last option was built, so the others have no numbers.

| Option | Verdict |
|---|---|
| A sum in each directory | Meets the `du` target everywhere, but changes the stored format, and makes each write update its ancestors. |
| A scan of the inode table | Sequential, but costs the whole cluster for any subtree, and has no names. |
| One stream, as in `snapshot diff` | The state is in the leader, so a failover restarts the walk. |
| Stateless pages | Chosen. The command holds the directory cursors, and requests 8 pages of 4,096 entries at a time. |

A page spans up to 512 directories, and reads its inodes with one `GetSorted`, past the inode cache. The MDS sums and filters, so
only directories, matches and files with several links cross the network. The command's memory grows with the directories and the linked files.
All walks share a quarter of the MDS's cores.

At the root of a quota, `du` reads the counters and subtracts the orphans, which a quota counts until their last close.

## Deletion

The MDS deletes a match under the lock of its open state, the directory move mutex and its inode lock. So no open, no move of
an ancestor out of the tree and no change can fall between the check and the removal.

- The version is `Change + LinkCount`, with the atime. With `Change` alone, the deletion of one link would make the other links look changed.
- Plain opens are not durable, so the deletion waits for the end of grace.
- A read updates only an atime that is over a day old. `--unaccessed-for` adds that day, or it could delete a file that was read an hour ago.
- A tree without a retention gets 7 days, so a mistyped condition can always be undone.
- File commands resolve a relative path from the root, so `find . --delete` in a mount would have purged the cluster. It is refused.

The first test paused a mount on which the test process had open files. Its next fork then blocked in the flush of an inherited descriptor. A child process now holds them.

## Measurements

One MDS member on disk, and files from `bench populate`, 1,000 to a directory. Other jobs shared the machine's 32 cores.

With 1 million files, `GOMAXPROCS=3` and thus one page at a time, at a load average of 97 to 112:

| Case | Runs | Files/s |
|---|---|---|
| `du --by-user` | 3.96 s (after a start), 1.92 s, 1.82 s | 250,000 to 550,000 |
| `find` without a match | 2.62 s, 1.98 s, 1.97 s | 380,000 to 510,000 |
| `find` that prints every file | 4.78 s, 3.93 s, 4.01 s | 210,000 to 250,000 |
| `find --delete`, 20,000 matches of 200,000 files | 2.92 s | 6,800 deleted |
| GNU `find -size` on a FUSE mount, 20,000 files | 2.71 s | 7,400 |

A warm page costs the MDS 1.6 to 1.8 µs of CPU time for each file. Each printed match costs it 1 µs more, and the command 5.5 µs.

Open-loop `mkdir` at 80/s, in three alternating pairs: the median was 3.4, 4.5 and 4.7 ms without a walk, and 4.0, 4.9 and 6.1 ms with one.
The p99 was 22, 13 and 12 ms without, and 18, 23 and 36 ms with.

An MDS restart in the middle of `du` left its file count exact. After one in the middle of `find --delete`, the trash held exactly the 20,000 matches,
of which the command reported 143 as missing. Eight writers that raced with a purge of 1,500 files wrote 61, and none of those was deleted.

With 10 million files and 8 pages at a time, at a load average of 190 to 245 and nice 10, `du --by-user` took 36.5 s and `find` without a match 31.2 s,
or 270,000 and 320,000 files/s. The first two runs of each were stopped after 40 s.

**The target of 1 million files/s is missed in every run.** The CPU time for each file would permit it on two free cores, but no idle machine
confirmed that, and no profile was taken. **`du` in under 1 s needs a quota:** it then took 27, 27 and 32 ms for 961,006 files, and reads only the counters and the orphans.
