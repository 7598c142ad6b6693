package nfs4

// ProtocolRevision identifies the set of private operations and flags. A release whose clients require a new one raises it, and a
// client refuses a server with a lower one. The server states it as the seconds of its implementation's date.
const ProtocolRevision = 1

// The private operations of mirrorfs, in minor version 2. 0x4d460001 is retired.
const (
	// OpRenewCache and OpCallbackInvalidateCache replace a standard delegation, which lasts until it is
	// returned, so that a dead holder would block changes for a whole lease period. See package coherence.
	OpRenewCache              Opcode = 0x4d460010
	OpCallbackInvalidateCache Opcode = 0x4d460011
	// OpCallbackPushVersions updates the kernels of the mounts that have a changed file open.
	OpCallbackPushVersions Opcode = 0x4d460012
	// OpAwaitPushes separates the wait for a push from the commit, so that a writer can return its layout meanwhile.
	OpAwaitPushes Opcode = 0x4d460013
	// OpExtendPushLease gives a mount time to revoke a large cache.
	OpExtendPushLease Opcode = 0x4d460014
	// OpReclaimLayout keeps a layout across a restart. In RFC 8881 a restart ends every layout, so
	// each open file would need a LAYOUTGET and a new durable grant before its next write.
	OpReclaimLayout Opcode = 0x4d460020
	// OpRenameExclusive is a RENAME that gives NFS4ERR_EXIST if the target exists.
	OpRenameExclusive Opcode = 0x4d460021
	// OpAnnounceAppend and OpCommitSuperseded report writes that LAYOUTCOMMIT cannot describe.
	OpAnnounceAppend   Opcode = 0x4d460022
	OpCommitSuperseded Opcode = 0x4d460023
	// OpGetCommitLayout is a LAYOUTGET with LayoutGetArgs.IsForCommit.
	OpGetCommitLayout Opcode = 0x4d460030
	// OpReportDenial adds an entry to the audit log.
	OpReportDenial Opcode = 0x4d460040
)

var (
	privateOperationTypeByOpcode = map[Opcode]operationType{
		OpRenewCache:       {"RENEW_CACHE", newArgs[RenewCacheArgs]},
		OpAwaitPushes:      {"AWAIT_PUSHES", newArgs[AwaitPushesArgs]},
		OpExtendPushLease:  {"EXTEND_PUSH_LEASE", newArgs[ExtendPushLeaseArgs]},
		OpReclaimLayout:    {"RECLAIM_LAYOUT", newArgs[ReclaimLayoutArgs]},
		OpRenameExclusive:  {"RENAME_EXCLUSIVE", func() Args { return &RenameArgs{IsExclusive: true} }},
		OpAnnounceAppend:   {"ANNOUNCE_APPEND", newArgs[AnnounceAppendArgs]},
		OpCommitSuperseded: {"COMMIT_SUPERSEDED", newArgs[CommitSupersededArgs]},
		OpReportDenial:     {"REPORT_DENIAL", newArgs[ReportDenialArgs]},
		OpGetCommitLayout:  {"GET_COMMIT_LAYOUT", func() Args { return &LayoutGetArgs{IsForCommit: true} }},
	}
	privateCallbackTypeByOpcode = map[Opcode]operationType{
		OpCallbackInvalidateCache: {"CB_INVALIDATE_CACHE", newArgs[CallbackInvalidateCacheArgs]},
		OpCallbackPushVersions:    {"CB_PUSH_VERSIONS", newArgs[CallbackPushVersionsArgs]},
	}
)
