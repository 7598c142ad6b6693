# An extra io_uring completion misplaced a read

**Found by** the independent test of the [tracing beside idle rings](direct-read-into-mapping-is-lost.md), which caused it. A read into private memory overwrote synced bytes of a mapped file.

**Cause.** `IORING_OP_MSG_RING` adds a completion to a ring, which then seems idle during its read. Another ring's completed read of that range was the only match, and the mount wrote the data to its buffer.

**Fix.** A match in an idle ring, or an opaque read in any ring, makes the request ambiguous, and the mount writes nothing.

**Cost.** A read into a mapping is not traced in those cases, and so can lose its data like any untraced one.

**Still open.** If the program also reuses the pending read's own entry, the other ring's read is the only match again (`client/reused-entry-misplaces-read`, an expected failure).

**A second cause**, found while writing that test: a ring whose entries are in no mapping of it was not seen at all. A pending request in such a ring now makes every read untraced
(`client/unmapped-ring-misplaces-read`), at the cost of a search of the caller's descriptors for each traced io_uring request.

**Test.** `client/extra-completion-misplaces-read` failed 1 of 1 runs before, and passed 3 of 3 after.

**Failed attempt for the reused entry.** A build that traced no read of a process with two rings passed `client/reused-entry-misplaces-read` in 2 of 2 runs, but lost data in 2 of 2 runs of
`client/read-beside-second-ring-is-lost`. That needs only a second ring, so it was withdrawn. The READ names no buffer, and a ring's `fdinfo` lists no running request, so the two cases look alike.
