package control

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// clockTime is in Unix nanoseconds.
type clockTime int64

// CodeXDR implements xdr.Value.
func (v *clockTime) CodeXDR(c *xdr.Codec) { xdr.Int64(c, v) }

// ReadClock returns the clock of object.Status.WriteTime, in Unix nanoseconds.
func (c *Client) ReadClock(ctx context.Context) (int64, error) {
	serverTime, err := callProcedure[clockTime](ctx, c, procedureReadClock, nil, nil)
	return int64(serverTime), err
}
