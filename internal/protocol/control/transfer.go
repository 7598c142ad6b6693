package control

import (
	"context"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// MeasureTransfer returns the duration of a NULL call with payload, which a server of any release discards.
func (c *Client) MeasureTransfer(ctx context.Context, payload []byte) (time.Duration, error) {
	args := xdr.Func(func(codec *xdr.Codec) { xdr.Payload(codec, &payload, len(payload)) })
	startTime := time.Now()
	err := c.connection.Call(ctx, rpc.Call{Program: program, Version: version, Args: args})
	return time.Since(startTime), err
}
