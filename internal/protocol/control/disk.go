package control

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Disk describes the file system that holds a store.
type Disk struct {
	// ID is equal for the stores that share the file system.
	ID                         uint64
	TotalBytes, AvailableBytes uint64
}

// CodeXDR implements xdr.Value.
func (v *Disk) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.ID)
	xdr.Uint64(c, &v.TotalBytes)
	xdr.Uint64(c, &v.AvailableBytes)
}

// DescribeDisk returns the current Disk of the DS.
func (c *Client) DescribeDisk(ctx context.Context, header Header) (Disk, error) {
	return callProcedure[Disk](ctx, c, procedureDescribeDisk, &header, nil)
}
