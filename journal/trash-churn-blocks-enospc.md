# Steady deletions into the trash postponed ENOSPC

**Found by** the independent test of the fix in `outage-taken-for-full-cluster.md`. A writer that had outgrown every disk waited without end while another
job deleted files of 4 MiB into the trash on other servers. 573aadc has the fault too.

**Cause.** The upper bound of each server's trash adds all bytes that were deleted anywhere since the last count. Those always exceeded the small deficit of a
full server, so the exact count never decided.

**Fix.** A count that follows a file's request and cannot cover it refuses that file's next request. The collector also keeps the requests that arrive while it
waits for a purge to show, and recent deletions count for at most what their server holds.

**Cost.** None beyond the writer's retry, which takes up to 3 s.

**Test.** `user/trash-churn-blocks-enospc` failed 3 of 3 runs before this fix. It passes 6 of 6, and the last three got `ENOSPC` after 5, 5 and 11 s.
