# Concurrent repairs filled their target

**Found by** the independent test of the data server, in which a nearly full cluster copied 8 GiB for 500 MiB of files. `failure-scenarios.md` had the suspicion.

**Reproduction.** A spare server has room for 4 of 8 files. At 573aadc, 3 were rebuilt in 60 s, and 960 copies failed with "store is full".

**Cause.** Each repair compared its own size with the free space. Together they filled the server, all dropped their targets, and all started again.
The comparison also ignored the store's frame headers, its index and its last MiB, so a single file that almost fits did the same.

**Fix.** The choice of a target reserves its space until the repair completes or stalls, and for 1 s more, until the server reports the usage. It requires
1/32 and 1 MiB more than the data. Reservations never cause `ENOSPC`: a writer waits for the repairs that hold them.

**Cost.** A reservation does not shrink during its copy, so in a nearly full cluster a repair that would fit can wait for the next scan of the queue, up to a minute.

**Test.** `mds/concurrent-repairs-fill-target` failed 1 of 1 runs at 573aadc. It passes 2 of 2, with 4 files rebuilt and no failed copy.

## A failover lost the reservations

**Found by** the review of that fix. With an MDS restart added to the script, 6 runs had 3 to 11 failed copies. Four runs rebuilt 4 files within 54 s.
One had rebuilt 2 when it ended after 30 s, and one 3 after 150 s. Why the fourth file waited there was not traced.

**Cause.** Only the choice of a target reserved space, in memory. The next term resumed the copies without a reservation, and admitted further files.

**Fix.** A driver reserves space for the targets in its file's record before it starts: first the file's length, and at its first copy the bytes that are missing.
A new target is chosen only after a fence, so the scan of the queue is normally ahead. No lock orders the two: a file that overtakes the scan can still cause a failed copy.

**Cost.** Until its first copy, a sparse file reserves its holes too, which can make another repair wait for the next scan.

**Test.** `ds/restart-loses-repair-reservations` failed 3 of 3 runs before, with 7 targets and 3 to 11 failed copies. It passes 3 of 3, with 4 targets and none.

## An outage lost them too

**Found by** reading, after `ds/restart-loses-repair-reservations` had failed once on an overloaded machine.

**Cause.** A driver exits while its target's server is offline, or while any server of its file is connecting, as after each restart of the MDS. Its reservation ended with it.
At the server's return, files that are in memory are planned before the scan of the queue restarts those drivers.

**Fix.** Such a reservation outlasts the driver, until the state of that server changes. Keeping it while the source is offline was rejected, because it would block other repairs for the whole outage.

**What remains.** A client's request just after a restart can still precede the first scan. Its copy may then fail on a full server, and is repeated.
Making that request wait for the scan was rejected on paper. The scan advances only as repairs end, so a writer would wait for the backlog.

**Test.** `ds/target-outage-loses-repair-reservations` failed 2 of 2 runs before, with 6 targets for 4 files.
