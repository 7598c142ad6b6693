package nfs4

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"

// ReferringCall identifies a request that caused a callback.
type ReferringCall struct {
	SequenceID uint32
	SlotID     uint32
}

// CodeXDR implements xdr.Value.
func (v *ReferringCall) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &v.SequenceID)
	xdr.Uint32(c, &v.SlotID)
}

// ReferringCallList holds the referring calls of one session.
type ReferringCallList struct {
	SessionID SessionID
	Calls     []ReferringCall
}

// CodeXDR implements xdr.Value.
func (v *ReferringCallList) CodeXDR(c *xdr.Codec) {
	v.SessionID.CodeXDR(c)
	xdr.Slice(c, &v.Calls, maxListLength)
}

// CallbackSequenceArgs holds the arguments of CB_SEQUENCE.
type CallbackSequenceArgs struct {
	SessionID      SessionID
	SequenceID     uint32
	SlotID         uint32
	HighestSlotID  uint32
	CacheThis      bool
	ReferringCalls []ReferringCallList
}

// Opcode implements Args.
func (*CallbackSequenceArgs) Opcode() Opcode { return OpCallbackSequence }

// CodeXDR implements xdr.Value.
func (v *CallbackSequenceArgs) CodeXDR(c *xdr.Codec) {
	v.SessionID.CodeXDR(c)
	xdr.Uint32(c, &v.SequenceID)
	xdr.Uint32(c, &v.SlotID)
	xdr.Uint32(c, &v.HighestSlotID)
	xdr.Bool(c, &v.CacheThis)
	xdr.Slice(c, &v.ReferringCalls, maxListLength)
}

// CallbackSequenceResult is the result of CB_SEQUENCE.
type CallbackSequenceResult struct {
	SessionID           SessionID
	SequenceID          uint32
	SlotID              uint32
	HighestSlotID       uint32
	TargetHighestSlotID uint32
}

// CodeXDR implements xdr.Value.
func (v *CallbackSequenceResult) CodeXDR(c *xdr.Codec) {
	v.SessionID.CodeXDR(c)
	xdr.Uint32(c, &v.SequenceID)
	xdr.Uint32(c, &v.SlotID)
	xdr.Uint32(c, &v.HighestSlotID)
	xdr.Uint32(c, &v.TargetHighestSlotID)
}

// CallbackLayoutRecallArgs holds the arguments of CB_LAYOUTRECALL.
type CallbackLayoutRecallArgs struct {
	LayoutType LayoutType
	IOMode     IOMode
	Changed    bool
	RecallType ReturnType
	FileHandle FileHandle // for ReturnFile, like the next three fields
	Offset     uint64
	Length     uint64
	StateID    StateID
	FSID       FSID // for ReturnFSID
}

// Opcode implements Args.
func (*CallbackLayoutRecallArgs) Opcode() Opcode { return OpCallbackLayoutRecall }

// CodeXDR implements xdr.Value.
func (v *CallbackLayoutRecallArgs) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &v.LayoutType)
	xdr.Uint32(c, &v.IOMode)
	xdr.Bool(c, &v.Changed)
	xdr.Uint32(c, &v.RecallType)
	switch v.RecallType {
	case ReturnFile:
		v.FileHandle.CodeXDR(c)
		xdr.Uint64(c, &v.Offset)
		xdr.Uint64(c, &v.Length)
		v.StateID.CodeXDR(c)
	case ReturnFSID:
		v.FSID.CodeXDR(c)
	case ReturnAll:
	default:
		c.FailInvalid("recall type", uint32(v.RecallType))
	}
}

// CallbackNotifyLockArgs holds the arguments of CB_NOTIFY_LOCK.
type CallbackNotifyLockArgs struct {
	FileHandle FileHandle
	Owner      StateOwner
}

// Opcode implements Args.
func (*CallbackNotifyLockArgs) Opcode() Opcode { return OpCallbackNotifyLock }

// CodeXDR implements xdr.Value.
func (v *CallbackNotifyLockArgs) CodeXDR(c *xdr.Codec) {
	v.FileHandle.CodeXDR(c)
	v.Owner.CodeXDR(c)
}
