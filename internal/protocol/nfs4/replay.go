package nfs4

import "time"

// ReplayRetention is the least time for which the server remembers a change whose session has ended.
// Within it, NFS4ERR_BADSESSION for a retransmission proves that the change may be sent again.
const ReplayRetention = time.Hour

// HasReplayRecord reports whether the server remembers the success of the operation for ReplayRetention.
func (o Opcode) HasReplayRecord() bool {
	switch o {
	case OpCreate, OpLink, OpRemove, OpRename, OpRenameExclusive, OpSetAttr, OpAllocate, OpClone, OpSetXattr, OpRemoveXattr:
		return true
	default:
		return false
	}
}
