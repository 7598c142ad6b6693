# A listing shows half of a rename

**Found by** the independent record of 92ce3a9d, in 2 of 14 runs. During a rename over an existing file, about 1% of the listings show the renamed file under both names. The stored data is right.

**Cause**, by reading: `readEntryInodes` looks up a replaced name again after the scan, but keeps the scanned entry of the source.

It is open, and no fix has been attempted. A page with a replaced entry could be scanned again, but constant renames must not starve that listing. POSIX permits the result for `readdir`.

**Test.** `mds/listing-shows-half-of-rename` failed in 10 of 10 runs, and passed its control.
