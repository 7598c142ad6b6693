# A read-only rule failed the reads of an open file

**Found by** the independent test of the operator's tools. After its export rule had gained `ro`, each read of a FUSE host's `O_RDWR` descriptor gave `EROFS`.

**Cause.** The client opened the file again with both rights, and the refusal failed the whole descriptor.

**Fix.** It then asks for the right to read alone. Unsaved and later writes give `EROFS`, also if the rule changes back.

**Test.** `access/read-only-rule-fails-reads-of-open-file` failed before.

## Linux NFS

**Found by** the independent test of the Linux client. If a user had the file open for writing, all of that user's descriptors of it gave `EBADF` for good, also those with `O_RDONLY`.

**Cause.** Linux has one open state for a user and a file, and fails it if any OPEN of its recovery gets `NFS4ERR_ROFS`.

**A fix that was undone.** In 09eb20f9, the MDS accepted the recovery of a write open that the host had had, and still refused each change and each write layout. The reads succeeded. The independent test of that fix found three regressions, which are worse than the error:

- A direct host's `O_DIRECT` write returned 0 and stored nothing, because Linux drops a LAYOUTGET's `NFS4ERR_ROFS`. `NFS4ERR_LAYOUTUNAVAILABLE` is untried.
- The read-only host could take new exclusive locks.
- Its first lock made other hosts' opens wait for 80 s, for pages that it could no longer store.

A first version accepted only `CLAIM_FH`, and failed. Linux starts with a reclaim, whose answer must be `NFS4ERR_NO_GRACE`.
Granting only the right to read was not built. Under a later writable rule, each WRITE would get `NFS4ERR_OPENMODE` for a stateid that tests as valid.

**Test.** `linux/read-only-rule-fails-linux-reader` is an expected failure.
