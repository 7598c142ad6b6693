package nfs4

import (
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// ReclaimLayoutArgs asks that a read-write layout from before a restart stay valid. It follows the
// reclaim of an open for writing. No write under the layout may have failed or been canceled.
type ReclaimLayoutArgs struct {
	StateID StateID
	// Epoch is that of the layout's filehandles.
	Epoch object.Epoch
}

// Opcode implements Args.
func (*ReclaimLayoutArgs) Opcode() Opcode { return OpReclaimLayout }

// CodeXDR implements xdr.Value.
func (v *ReclaimLayoutArgs) CodeXDR(c *xdr.Codec) {
	v.StateID.CodeXDR(c)
	xdr.Uint64(c, &v.Epoch)
}

// ReclaimLayoutResult is the result of RECLAIM_LAYOUT. A refusal is no error, which would end the
// compound before the reclaims of other files.
type ReclaimLayoutResult struct {
	IsValid bool
}

// CodeXDR implements xdr.Value.
func (v *ReclaimLayoutResult) CodeXDR(c *xdr.Codec) { xdr.Bool(c, &v.IsValid) }
