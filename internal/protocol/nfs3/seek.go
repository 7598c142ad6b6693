package nfs3

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"

// ProcedureSeek is a private procedure, which takes SeekArgs and returns a SeekResult.
const ProcedureSeek = 0x4d460020

// SeekArgs asks for the first byte from Offset on that is data, or with SeeksHole in a hole.
type SeekArgs struct {
	FileHandle FileHandle
	Offset     uint64
	SeeksHole  bool
}

// CodeXDR implements xdr.Value.
func (v *SeekArgs) CodeXDR(c *xdr.Codec) {
	v.FileHandle.CodeXDR(c)
	xdr.Uint64(c, &v.Offset)
	xdr.Bool(c, &v.SeeksHole)
}

// SeekResult has the Offset object.MaxLength if no such byte exists.
type SeekResult struct {
	Status Status
	Offset uint64
}

// CodeXDR implements xdr.Value.
func (v *SeekResult) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &v.Status)
	xdr.Uint64(c, &v.Offset)
}
