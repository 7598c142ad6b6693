package nfs3

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"

const (
	// ProcedureWriteVector is a private procedure, which takes WriteVectorArgs and returns a WriteResult.
	ProcedureWriteVector = 0x4d460001
	maxExtentCount       = 64
)

// Extent is data at an offset of a file.
type Extent struct {
	Offset uint64
	Data   []byte
}

// CodeXDR implements xdr.Value.
func (v *Extent) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Offset)
	xdr.Opaque(c, &v.Data, MaxDataLength)
}

// WriteVectorArgs is a FILE_SYNC write of several extents. They become visible and
// durable in order. After an error, any prefix of them may have been written.
type WriteVectorArgs struct {
	FileHandle FileHandle
	Extents    []Extent
}

// CodeXDR implements xdr.Value.
func (v *WriteVectorArgs) CodeXDR(c *xdr.Codec) {
	v.FileHandle.CodeXDR(c)
	xdr.Slice(c, &v.Extents, maxExtentCount)
}

// CountBytes returns the total size of the data of extents.
func CountBytes(extents []Extent) (byteCount int) {
	for _, extent := range extents {
		byteCount += len(extent.Data)
	}
	return byteCount
}
