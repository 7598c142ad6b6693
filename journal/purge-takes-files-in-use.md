# The purge took files in use

## A file that was read through an old descriptor

**Found by.** The independent test of the operator's tools.

**Symptom.** A job kept its input open while the atime became a day old. `find --unaccessed-for --delete` took the file just after the close.
Likewise, a FUSE reopen within the 5 minutes of an idle open left such an atime.

**Cause.** Only OPEN, LAYOUTGET, CLONE and READ updated the atime. Reads from a cache, or under an existing layout, send none of them.

**Fix.** The end of an open for reading counts as a read, by CLOSE or with its client's lease. Until then the purge skips the file as open.
The open remembers `noatime`, because Go and FUSE clients send a CLOSE with their own credential. An atime that `utimensat` has made old during the open stays:
an unconditional update would undo `touch -d` at the close of an idle open, and `tar --atime-preserve`.

**Cost.** One more read of the cached inode for each such close, and still one write for each file and day at most. A descriptor that is never read counts too.

**Left.** [An MDS restart can hide that close](#a-read-before-an-mds-restart-open).

**Tests.** `operator/purge-takes-file-read-through-old-descriptor` and `TestCloseUpdatesAnAccessTimeThatBecameOldDuringTheOpen`.

## A file that was read while the clock was behind

**Found by.** The independent test of the core.

**Symptom.** The leader's clock was a year behind during a read. After its correction, the purge took that file.

**Cause.** An atime in the wall clock's future counted as recent, so the read recorded nothing.

**Fix.** A read also updates an atime that is a day old by the clock history, or that is in the future together with the ctime. A future atime that a user has set stays.

**Test.** `TestRecordAccessUpdatesAFutureAccessTimeOnlyIfTheClockIsBehind`.

## An open file of a host that has missed its grace period

**Found by.** The independent test of the operator's tools.

**Symptom.** A host was paused during an MDS restart. After grace, the purge moved its open files to the trash.

**Cause.** Plain opens are not durable, and only the files without a link became [expired opens](expired-lease-loses-deleted-file.md#a-missed-grace-period) of that host.

**Fix.** One more record of expired opens holds the first file ID of the term. The purge skips all lower IDs as `open` for as long as any expired open lasts:
an hour, or until a lease period after the host's return. The record survives further restarts. Its optional field is part of keyed format 13.

**Cost.** A client that dies around an MDS restart postpones the purge of all older files by an hour. Durable opens would be exact, but cost a commit for each open.

**Test.** `operator/purge-takes-open-file-after-missed-grace`.

## An open file of an absent host, when space is short

**Found by.** The independent test of the fix above.

**Symptom.** An absent host had an input and a deleted file open. After the cluster had filled, the purge took the input.

**Cause.** To free the deleted files of expired opens, the MDS dropped the whole record of each client without locks, with its linked files.

**Fix.** It ends only the expired opens that postpone a deletion, as it did for a client with locks.

**Cost.** A file of that host that is deleted later keeps its space until the next check for a shortage.

**Test.** `operator/low-space-lets-purge-take-open-file`.

## A read before an MDS restart (open)

**Found by.** The independent test of the first fix above.

**Symptom.** A job reads a descriptor while the atime becomes a day old, and the MDS restarts. The close then updates nothing if the descriptor has `O_RDWR`,
or if it is closed before its reclaim. The purge takes the file.

**Cause.** Plain opens are not durable. The new MDS never learns of one that is not reclaimed, and does not know the start time of one that is.

**Why no small fix exists.** Without that time, a reader looks like a copy that has set an old atime through its descriptor: both have an old atime and possibly a recent ctime.
An update for both would undo `cp -a`. A fix needs durable opens, or clients that report their reads, which Linux does not. Neither was built.

**Test.** `operator/restart-hides-read-from-purge`, an expected failure.

## A directory that was moved before the upgrade (open)

**Found by.** The independent test of the operator's tools.

**Symptom.** For the duration of `--unaccessed-for` after the upgrade, the purge takes old files below a directory that the earlier release has just moved.

**Cause.** That release stores no [time of a move](purge-deletes-symlink-in-use.md). The next change of the directory's entries overwrites its ctime, and its times then equal those of a directory that was never moved.

**Attempt.** The ctime is an upper bound, so it stood in for a missing time. The script below then passed, but `operator/purge-takes-moved-directory` failed: nothing was purged, because `/scratch` itself had a new entry.
A limit to the time of the upgrade would still stop each purge of a busy tree for the whole duration, such as 60 days, and fill the cluster. The files that are taken now stay in the trash.

**Test.** `operator/purge-takes-directory-moved-before-upgrade`, an expected failure.
