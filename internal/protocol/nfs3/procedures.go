package nfs3

import (
	"fmt"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// ReadArgs holds the arguments of READ.
type ReadArgs struct {
	FileHandle FileHandle
	Offset     uint64
	Count      uint32
}

// CodeXDR implements xdr.Value.
func (v *ReadArgs) CodeXDR(c *xdr.Codec) {
	v.FileHandle.CodeXDR(c)
	xdr.Uint64(c, &v.Offset)
	xdr.Uint32(c, &v.Count)
}

// ReadResult is the result of READ.
type ReadResult struct {
	Status     Status
	Attributes *Attributes
	EOF        bool   // only if Status is OK
	Data       []byte // only if Status is OK
}

// CodeXDR implements xdr.Value.
func (v *ReadResult) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &v.Status)
	xdr.Optional(c, &v.Attributes)
	if v.Status != OK {
		return
	}
	count := uint32(len(v.Data))
	xdr.Uint32(c, &count)
	xdr.Bool(c, &v.EOF)
	codeData(c, &v.Data, count)
}

// WriteArgs holds the arguments of WRITE.
type WriteArgs struct {
	FileHandle FileHandle
	Offset     uint64
	Stability  Stability
	Data       []byte
}

// CodeXDR implements xdr.Value.
func (v *WriteArgs) CodeXDR(c *xdr.Codec) {
	v.FileHandle.CodeXDR(c)
	xdr.Uint64(c, &v.Offset)
	count := uint32(len(v.Data))
	xdr.Uint32(c, &count)
	v.Stability.CodeXDR(c)
	codeData(c, &v.Data, count)
}

// WriteResult is the result of WRITE. The fields from Count on are coded only if Status
// is OK.
type WriteResult struct {
	Status      Status
	Consistency CacheConsistency
	Count       uint32
	Stability   Stability
	Verifier    Verifier
}

// CodeXDR implements xdr.Value.
func (v *WriteResult) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &v.Status)
	v.Consistency.CodeXDR(c)
	if v.Status != OK {
		return
	}
	xdr.Uint32(c, &v.Count)
	v.Stability.CodeXDR(c)
	v.Verifier.CodeXDR(c)
}

// CommitArgs holds the arguments of COMMIT.
type CommitArgs struct {
	FileHandle FileHandle
	Offset     uint64
	Count      uint32 // 0 extends to the end of the file
}

// CodeXDR implements xdr.Value.
func (v *CommitArgs) CodeXDR(c *xdr.Codec) {
	v.FileHandle.CodeXDR(c)
	xdr.Uint64(c, &v.Offset)
	xdr.Uint32(c, &v.Count)
}

// CommitResult is the result of COMMIT.
type CommitResult struct {
	Status      Status
	Consistency CacheConsistency
	Verifier    Verifier // only if Status is OK
}

// CodeXDR implements xdr.Value.
func (v *CommitResult) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &v.Status)
	v.Consistency.CodeXDR(c)
	if v.Status == OK {
		v.Verifier.CodeXDR(c)
	}
}

// codeData codes a payload whose length the message also states as count.
func codeData(c *xdr.Codec, data *[]byte, count uint32) {
	if xdr.Payload(c, data, MaxDataLength); len(*data) != int(count) {
		c.Fail(fmt.Errorf("%w: count %d, data length %d", xdr.ErrInvalidValue, count, len(*data)))
	}
}
