package nfs4

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"

// Stability states how much of a write is durable when its reply is sent.
type Stability uint32

// Values of Stability.
const (
	Unstable Stability = iota
	DataSync
	FileSync
)

// ReadArgs holds the arguments of READ.
type ReadArgs struct {
	StateID StateID
	Offset  uint64
	Count   uint32
}

// Opcode implements Args.
func (*ReadArgs) Opcode() Opcode { return OpRead }

// CodeXDR implements xdr.Value.
func (v *ReadArgs) CodeXDR(c *xdr.Codec) {
	v.StateID.CodeXDR(c)
	xdr.Uint64(c, &v.Offset)
	xdr.Uint32(c, &v.Count)
}

// ReadResult is the result of READ.
type ReadResult struct {
	EOF  bool
	Data []byte
}

// CodeXDR implements xdr.Value.
func (v *ReadResult) CodeXDR(c *xdr.Codec) {
	xdr.Bool(c, &v.EOF)
	xdr.Payload(c, &v.Data, MaxDataLength)
}

// WriteArgs holds the arguments of WRITE.
type WriteArgs struct {
	StateID   StateID
	Offset    uint64
	Stability Stability
	Data      []byte
}

// Opcode implements Args.
func (*WriteArgs) Opcode() Opcode { return OpWrite }

// CodeXDR implements xdr.Value.
func (v *WriteArgs) CodeXDR(c *xdr.Codec) {
	v.StateID.CodeXDR(c)
	xdr.Uint64(c, &v.Offset)
	xdr.Uint32(c, &v.Stability)
	xdr.Payload(c, &v.Data, MaxDataLength)
}

// WriteResult is the result of WRITE.
type WriteResult struct {
	Count     uint32
	Stability Stability
	Verifier  Verifier
}

// CodeXDR implements xdr.Value.
func (v *WriteResult) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &v.Count)
	xdr.Uint32(c, &v.Stability)
	v.Verifier.CodeXDR(c)
}

// CommitArgs holds the arguments of COMMIT.
type CommitArgs struct {
	Offset uint64
	Count  uint32
}

// Opcode implements Args.
func (*CommitArgs) Opcode() Opcode { return OpCommit }

// CodeXDR implements xdr.Value.
func (v *CommitArgs) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Offset)
	xdr.Uint32(c, &v.Count)
}

// CommitResult is the result of COMMIT.
type CommitResult struct {
	Verifier Verifier
}

// CodeXDR implements xdr.Value.
func (v *CommitResult) CodeXDR(c *xdr.Codec) { v.Verifier.CodeXDR(c) }
