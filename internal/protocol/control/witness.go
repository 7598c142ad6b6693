package control

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// WitnessRequest asks a DS to merge Record into its record of the same lineage.
type WitnessRequest struct {
	// Store must be that of the DS. A wiped disk has another, and so cannot answer for the records that it has lost.
	Store  object.StoreID
	Record witness.Record
}

// CodeXDR implements xdr.Value.
func (v *WitnessRequest) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Store)
	v.Record.CodeXDR(c)
}

// MergeWitnessRecord returns the merged record once it is durable. It needs no admission.
func (c *Client) MergeWitnessRecord(ctx context.Context, request WitnessRequest) (witness.Record, error) {
	return callProcedure[witness.Record](ctx, c, procedureMergeWitnessRecord, &request, nil)
}
