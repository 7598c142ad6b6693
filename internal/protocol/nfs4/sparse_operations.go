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
