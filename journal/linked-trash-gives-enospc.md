# The trash overlooked files with hard links

**Found by** the independent test of the fix in `outage-taken-for-full-cluster.md`. A writer got `ENOSPC` while the trash held 160 of 256 MiB. Those files had
entered it with a second name, which was then removed outside the retention.

**Cause.** The upper bound of the trash's bytes grew only when a file entered it with its last name.

**Fix.** It grows whenever a file with an entry loses its last name. There is no cost.

**Test.** `access/linked-trash-gives-enospc` passes 3 of 3 runs. It failed for its author before this fix and at 573aadc, where it also passed one run.

The same review found, by reading, that the count added a file once for each of its entries. A writer could then cause a purge that frees too little.
Each file now counts once. `access/linked-trash-is-purged-in-vain` failed 1 of 1 runs without that, and passes 3 of 3.
