# Namespace layout and locking

## Problem

The namespace must hold 40 million files in under 4 GiB, start in a time that does not depend on
the file count, and reach 100,000 creates/s and 300,000 inode updates/s on 8 cores. A directory of
a million entries must list completely while it changes.

## Directory entries and cookies

| Option | Keys per entry | Outcome |
|---|---|---|
| Key is the name; the server remembers the name behind each cookie | 1 | Rejected on paper: cookies do not survive a restart or an eviction. |
| A name key plus a key in creation order | 2 | Rejected on paper. Inodes would be read in key order, which is fast. But a name that is removed and created again is listed twice, and a program that renames each entry it reads never reaches the end. |
| Key is a seeded 55-bit hash of the name | 1 | Chosen. A name has one position, so lookups and listings share one key. |

Names with equal hashes share one record and take one of 128 slots in it. The slot is the low 7
bits of the cookie, so a collision loses no entry. The model test runs with a 1-bit hash to cover
that path. A rename onto an existing name keeps its cookie.

The cost is that a listing with attributes reads inodes in random order. It is 6 times slower than
a listing of names, although up to 8 goroutines read each page. Entries therefore store the file
type, and a READDIR that asks only for type and file ID reads no inode. Listings do not fill the
inode cache.

A create writes three keys: the inode (96 bytes for a regular file), the entry and the directory's
inode. The file count is written once for each log entry ([metadata-speed.md](metadata-speed.md)). An update writes one. An inode stores the position of one of its links,
and only further hard links cost a key, so a path can be found from an ID without a scan.

## Locking

An operation loads its inodes and entries first, locks the inodes in ascending ID order, changes
copies of them and submits one batch. A rename that gives a directory a new parent also takes one
global mutex, under which it reads the target's ancestors.

The first version read the entry again under the directory lock whenever the directory had changed
since the first read. In a busy directory that was always, and the second read was a fifth of all
CPU time, all of it under the lock. The rate in one directory was 13,400 and 13,700 creates/s. Now a
table of 65,536 version counters proves that the first read is still current, and a mismatch
restarts the operation. The next run gave 37,800/s, but the metastore gained its Pebble tuning
between the two, so the gain of this change alone is unknown.

The first version also checked the directory under a read lock before it took the write lock.
Removing that check, in alternating runs of 200,000 creates in one directory:

| Version | Creates/s |
|---|---|
| Read lock, then write lock | 33,900; 39,400; 37,100 |
| Write lock only | 37,700; 43,300; 50,800 |

Three rare paths can still read the disk under a lock: changing an extended attribute of a file
that has some, deleting such a file, and reading ancestors under the global mutex. No path waits
for a commit under a lock, except through the metastore's backpressure.

## Timestamps

Each timestamp exceeds the previous one. A limit 100 ms ahead is submitted before any timestamp
below it is used, and a restart continues from that limit. This costs at most 10 writes per second.
Timestamps stay at most 1 s ahead of a wall clock that steps back; see posix-and-access-fixes.md.

## Measurements

`go test -run xxx -bench . -cpu 8 ./internal/mds/namespace`, on a shared 32-core AMD EPYC machine
with a load average of 8 to 20, one metastore member, fsync on. The calls go to the package, without
RPC. Each of 32 goroutines waits for the commit after `-pending` operations.

| Operation | `-pending 64` | `-pending 192` |
|---|---|---|
| Creates/s, 1,200 directories | 95,900; 102,900; 89,300 | 111,500; 104,800; 77,100 |
| Updates/s, 25,000 files | 486,000; 456,000; 127,000 | 504,000; 435,000; 214,000 |

The third runs ended at a load average of 20; the cause of their drop was not isolated. Two earlier
update runs, with 100,000 files stored and the inode cache empty at the start, gave 220,000 and
265,000/s. So creates are at about their target with no margin, and updates meet theirs in four of
eight runs.

One run with `-files 1000000`, all in one directory, after a restart:

| Measure | Result |
|---|---|
| `New` | 0.21 ms (0.25 ms with 100,000 files) |
| Listing of names | 0.57 s |
| Listing with attributes | 3.7 s |
| Uniform lookups | 324,000/s |
| Go heap after the lookups | 148 MiB |
| Peak resident memory of the process | 563 MiB |

Nothing was measured at 40 million files. No structure in memory grows with the file count: the
inode cache holds at most 524,288 idle inodes.

## Tests

Each of these faults was introduced on purpose and made the named test fail.

| Fault | Test |
|---|---|
| No global mutex for directory moves | `TestConcurrentDirectoryMovesCannotFormLoop` |
| Version counters never change | `TestConcurrentCreatesOfOneNameHaveOneSuccess` |
| A listing skips an entry whose inode is gone | `TestReplacedNameIsNeverAbsent` |
| The clock ignores its stored limit | `TestTimestampsIncreaseAcrossRestartWithEarlierClock` |

The first random tests had no limit on the size of the tree. They spent their time finding paths
in the final check and timed out under the race detector, which first looked like a deadlock. They
now limit the number of files or directories.
