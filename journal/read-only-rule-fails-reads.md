# A read-only rule failed the reads of an open file

**Found by** the independent test of the operator's tools. After its export rule had gained `ro`, each read of a FUSE host's `O_RDWR` descriptor gave `EROFS`.

**Cause.** The client opened the file again with both rights, and the refusal failed the whole descriptor.

**Fix.** It then asks for the right to read alone. Unsaved and later writes give `EROFS`, also if the rule changes back.

**Test.** `access/read-only-rule-fails-reads-of-open-file` failed before.

## Linux NFS

**Found by** the independent test of the Linux client. If a user had the file open for writing, all of that user's descriptors of it gave `EBADF` for good, also those with `O_RDONLY`.

**Cause.** Linux has one open state for a user and a file, and fails it if any OPEN of its recovery gets `NFS4ERR_ROFS`.

**Fix.** The MDS accepts the recovery of a write open that the host has had, and records it for a restart. It still refuses each change and each write layout. The descriptor can write again if the rule changes back.

- The first attempt accepted only `CLAIM_FH`, and failed. Linux starts with a reclaim, whose answer must be `NFS4ERR_NO_GRACE`.
- Granting only the right to read was not built. Under a later writable rule, each WRITE would get `NFS4ERR_OPENMODE` for a stateid that tests as valid.

**Cost.** One record for each such open. It counts as a writer until its close, so the file cannot be executed.

**Tests.** `linux/read-only-rule-fails-linux-reader` failed before. `TestReadOnlyExportRestoresOnlyFormerWriteOpensOfLinux` has the refusals.
