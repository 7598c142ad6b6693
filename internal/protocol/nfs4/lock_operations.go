package nfs4

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"

// LockType is the type of a byte-range lock.
type LockType uint32

// Values of LockType.
const (
	LockRead LockType = iota + 1
	LockWrite
	LockReadBlocking
	LockWriteBlocking
)

// LockDenied describes the lock that conflicts with a request.
type LockDenied struct {
	Offset uint64
	Length uint64
	Type   LockType
	Owner  StateOwner
}

// CodeXDR implements xdr.Value.
func (v *LockDenied) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Offset)
	xdr.Uint64(c, &v.Length)
	xdr.Uint32(c, &v.Type)
	v.Owner.CodeXDR(c)
}

// LockArgs holds the arguments of LOCK.
type LockArgs struct {
	Type       LockType
	Reclaim    bool
	Offset     uint64
	Length     uint64
	IsNewOwner bool
	StateID    StateID    // the open stateid if IsNewOwner, otherwise the lock stateid
	Owner      StateOwner // if IsNewOwner
}

// Opcode implements Args.
func (*LockArgs) Opcode() Opcode { return OpLock }

// CodeXDR implements xdr.Value.
func (v *LockArgs) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &v.Type)
	xdr.Bool(c, &v.Reclaim)
	xdr.Uint64(c, &v.Offset)
	xdr.Uint64(c, &v.Length)
	xdr.Bool(c, &v.IsNewOwner)
	if v.IsNewOwner {
		codeUnusedSequence(c)
	}
	v.StateID.CodeXDR(c)
	codeUnusedSequence(c)
	if v.IsNewOwner {
		v.Owner.CodeXDR(c)
	}
}

// LockResult is the result of LOCK.
type LockResult struct {
	StateID StateID
	Denied  LockDenied // only with ErrDenied
}

// CodeXDR implements xdr.Value.
func (v *LockResult) CodeXDR(c *xdr.Codec) { v.StateID.CodeXDR(c) }

// LockTestArgs holds the arguments of LOCKT.
type LockTestArgs struct {
	Type   LockType
	Offset uint64
	Length uint64
	Owner  StateOwner
}

// Opcode implements Args.
func (*LockTestArgs) Opcode() Opcode { return OpLockTest }

// CodeXDR implements xdr.Value.
func (v *LockTestArgs) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &v.Type)
	xdr.Uint64(c, &v.Offset)
	xdr.Uint64(c, &v.Length)
	v.Owner.CodeXDR(c)
}

// LockTestResult is the result of LOCKT.
type LockTestResult struct {
	Denied LockDenied // only with ErrDenied
}

// CodeXDR implements xdr.Value.
func (*LockTestResult) CodeXDR(*xdr.Codec) {}

// UnlockArgs holds the arguments of LOCKU.
type UnlockArgs struct {
	Type    LockType
	StateID StateID
	Offset  uint64
	Length  uint64
}

// Opcode implements Args.
func (*UnlockArgs) Opcode() Opcode { return OpUnlock }

// CodeXDR implements xdr.Value.
func (v *UnlockArgs) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &v.Type)
	codeUnusedSequence(c)
	v.StateID.CodeXDR(c)
	xdr.Uint64(c, &v.Offset)
	xdr.Uint64(c, &v.Length)
}

// UnlockResult is the result of LOCKU.
type UnlockResult struct {
	StateID StateID
}

// CodeXDR implements xdr.Value.
func (v *UnlockResult) CodeXDR(c *xdr.Codec) { v.StateID.CodeXDR(c) }
