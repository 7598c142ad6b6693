# Queries of the audit log omitted accesses

**Found by.** The independent tests of the rights, of the lab's workflow and of the operator's tools, and the review of the code.

| Test in `access/` | Symptom | Cause | Fix |
|---|---|---|---|
| `audit-records-other-hard-link` | `--path` lacked the opens of a file with a link in another audited tree. | An operation by filehandle has no name, and its entry had only the first audited link. | The entry has all audited names, up to 32. Beyond that it matches every path. |
| `audit-path-omits-read-from-snapshot` | It lacked reads through a snapshot of the parent. | It compared only the literal path. | It also compares the path without `.snapshot/NAME`, which heals old entries. New ones have the live names too. |
| `audit-path-omits-restore-of-parent` | It lacked the restore that removed a file. | It ignored ancestors. | A rename, a restore or a purge of an ancestor matches. |
| `audit-omits-cached-open-of-snapshot` | A version's opens had no entry after its live file moved into an audited tree. | The move invalidates only the live file, so the mount reused an open. | No open of a version is reused while any tree is audited. |
| `audit-follow-ends-after-key-rotation` | `--follow` ended at the next reconnection. | It read the key once. | It reads the key again after that error. |
| `audit-follow-omits-gap-of-restore` | `--follow` skipped the gap of a restore. | The gap had a position of the backup's next term, below the reader's. | It has one of the restore's term. |

`ALLOCATE` and `CLONE` without an open had no entry, unlike `READ` and `WRITE`. `TestAllocationWithoutOpenIsAuditedUnderEveryName` covers the first, and the limit of the names.

**Rejected.** Selecting by the file's links at the time of the query. That misses a file that has since been deleted, and cannot help the copy that `--follow` makes.

**Changed test.** `TestAuditLogRecordsGoClientsAndOperators` expected the query without the read from a snapshot.

**Cost.** An entry of a file with several links reads the ancestors of each, and grows by their paths, in an optional trailing field. Each open in a snapshot reaches the MDS
while any tree is audited. Not measured.

**Two more omissions, found by the independent test of the operator's tools.** The rename of an unaudited ancestor of an audited tree had no entry. A directory's rename now
walks up from each audited root (`access/audit-omits-rename-of-ancestor`); the cost was not measured. A command's entry kept the spelling `/./projects`, so the query now
cleans each path, which also finds the existing entries (`access/audit-path-omits-command-with-dot`).
