# Concurrent repairs filled their target

**Found by** the independent test of the data server, in which a nearly full cluster copied 8 GiB for 500 MiB of files. `failure-scenarios.md` had the suspicion.

**Reproduction.** A spare server has room for 4 of 8 files. At 573aadc, 3 were rebuilt in 60 s, and 960 copies failed with "store is full".

**Cause.** Each repair compared its own size with the free space. Together they filled the server, all dropped their targets, and all started again.
The comparison also ignored the store's frame headers, its index and its last MiB, so a single file that almost fits did the same.

**Fix.** The choice of a target reserves its space until the repair completes or stalls, and for 1 s more, until the server reports the usage. It requires
1/32 and 1 MiB more than the data. Reservations never cause `ENOSPC`: a writer waits for the repairs that hold them.

**Cost.** A reservation does not shrink during its copy, so in a nearly full cluster a repair that would fit can wait for the next scan of the queue, up to a minute.
Reservations are not stored, so after a failover the running repairs can fill a target once more. With an MDS restart added to the script, 6 runs had
3 to 11 failed copies. Four runs rebuilt 4 files within 54 s. One had rebuilt 2 when it ended after 30 s, and one 3 after 150 s.

**Test.** `mds/concurrent-repairs-fill-target` failed 1 of 1 runs at 573aadc. It passes 2 of 2, with 4 files rebuilt and no failed copy.
