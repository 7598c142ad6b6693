package nfs4

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"

// AllocateArgs holds the arguments of ALLOCATE (RFC 7862 section 15.1).
type AllocateArgs struct {
	StateID StateID
	Offset  uint64
	Length  uint64
}

// Opcode implements Args.
func (*AllocateArgs) Opcode() Opcode { return OpAllocate }

// CodeXDR implements xdr.Value.
func (v *AllocateArgs) CodeXDR(c *xdr.Codec) {
	v.StateID.CodeXDR(c)
	xdr.Uint64(c, &v.Offset)
	xdr.Uint64(c, &v.Length)
}

// SeekArgs holds the arguments of SEEK (RFC 7862 section 15.11).
type SeekArgs struct {
	StateID StateID
	Offset  uint64
	// SeeksHole is data_content4, whose values are 0 for data and 1 for a hole.
	SeeksHole bool
}

// Opcode implements Args.
func (*SeekArgs) Opcode() Opcode { return OpSeek }

// CodeXDR implements xdr.Value.
func (v *SeekArgs) CodeXDR(c *xdr.Codec) {
	v.StateID.CodeXDR(c)
	xdr.Uint64(c, &v.Offset)
	xdr.Bool(c, &v.SeeksHole)
}

// SeekResult is the result of SEEK.
type SeekResult struct {
	EOF    bool
	Offset uint64
}

// CodeXDR implements xdr.Value.
func (v *SeekResult) CodeXDR(c *xdr.Codec) {
	xdr.Bool(c, &v.EOF)
	xdr.Uint64(c, &v.Offset)
}

// CloneArgs holds the arguments of CLONE (RFC 7862 section 15.13). The source is the saved file, and the target the current one.
type CloneArgs struct {
	SourceStateID, TargetStateID StateID
	SourceOffset, TargetOffset   uint64
	// Count is zero for all bytes up to the end of the source.
	Count uint64
}

// Opcode implements Args.
func (*CloneArgs) Opcode() Opcode { return OpClone }

// CodeXDR implements xdr.Value.
func (v *CloneArgs) CodeXDR(c *xdr.Codec) {
	v.SourceStateID.CodeXDR(c)
	v.TargetStateID.CodeXDR(c)
	xdr.Uint64(c, &v.SourceOffset)
	xdr.Uint64(c, &v.TargetOffset)
	xdr.Uint64(c, &v.Count)
}
