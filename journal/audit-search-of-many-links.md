# Reads of a file with many links stalled a cluster with an audited tree

**Found by** the independent stress test. Beside an unrelated, empty audited tree, 1,200 reads of a file with 10,000 hard links took 28 to 141 s instead of 0.3 s, and one run had 7 elections.

**Cause.** Each GETATTR and OPEN asks whether its file is audited, and read the ancestors of every link from the database. In a snapshot, it walked the live tree again from each ancestor.

**Fix.** The result is cached for a file with 8 links or more, also in a snapshot, and concurrent requests share one search (`namespace/audit_cache.go`). A search visits each directory once.
Only a change of the audited trees, a move of a directory that touches one, or a new name of that file in one ends a negative result.

**Option not taken.** A cache by the file's change attribute and the count of all directory moves. Each new link, and each move anywhere, would repeat the search.

**Tests.** `mds/audit-of-other-tree-stalls-cluster` compares the members' CPU time with and without the audited tree, which does not depend on the machine's load as the original's
duration did. It was 525 s against 17 s before the fix, and 16 s against 16 s after it. The limit is 30 s more, within the 40 s that the original's 5 s gave 8 threads. The original's reads then took 0.26 s. `TestCachedAuditSearchFollowsLinksMovesAndRoots` compares the cache with a model through 5,000 changes.

**Cost.** Up to 65,536 cached results. A new name of a file with many links walks its directory's ancestors once more; not measured.
