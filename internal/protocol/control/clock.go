package control

import (
	"context"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// clockTime is in Unix nanoseconds.
type clockTime int64

// CodeXDR implements xdr.Value.
func (v *clockTime) CodeXDR(c *xdr.Codec) { xdr.Int64(c, v) }

func readClock() clockTime { return clockTime(time.Now().UnixNano()) }

// MeasureClockLag returns how far the DS's clock is behind the caller's. The result
// is too high by the reply's latency, and never too low.
func (c *Client) MeasureClockLag(ctx context.Context) (time.Duration, error) {
	serverTime, err := callProcedure[clockTime](ctx, c, procedureReadClock, nil, nil)
	return time.Duration(readClock() - serverTime), err
}
