package nfs4

import (
	"fmt"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// sizeThresholdHints are TH4_READ_SIZE and TH4_WRITE_SIZE.
var sizeThresholdHints = NewBitmap(0, 1)

// SizeThreshold is a threshold_item4 (RFC 8881 section 3.3.22) with the file sizes below which I/O goes to the metadata server.
type SizeThreshold struct {
	LayoutType          LayoutType
	ReadSize, WriteSize uint64
}

// CodeXDR implements xdr.Value.
func (v *SizeThreshold) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &v.LayoutType)
	hints := sizeThresholdHints
	if hints.CodeXDR(c); hints != sizeThresholdHints {
		c.Fail(fmt.Errorf("thi_hintset is %v, expected %v", hints, sizeThresholdHints))
	}
	const hintBytes = 16
	xdr.Nested(c, hintBytes, func(c *xdr.Codec) {
		xdr.Uint64(c, &v.ReadSize)
		xdr.Uint64(c, &v.WriteSize)
	})
}
