# The repair of an open file ignored freed space

**Found by** the independent test of the metadata server. A repair waited for a server with room, the operator deleted a file, and 130 s later the
open file still lacked its third mirror.

**Cause.** A stalled repair recalls its writer only after the registry's version has changed, and free space does not change it.

**Fix.** The file keeps the placement that failed, and recalls its writer once that would succeed. It checks at each commit and each scan of the queue.
Counting free space in the version was rejected, because every change would pause the writers of all stalled repairs.

**Tests.** `mds/open-file-ignores-freed-space` failed 1 of 1 runs at 573aadc, and passes 1 of 1. `TestFreedSpaceResumesRepairOfOpenFile` has the case
without processes.

**Cost.** The writer pauses for one recall.
