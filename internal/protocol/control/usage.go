package control

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/usage"
)

// TakeUsage returns the client requests that the DS has served since the previous call.
func (c *Client) TakeUsage(ctx context.Context, header Header) (usage.Report, error) {
	return callProcedure[usage.Report](ctx, c, procedureTakeUsage, &header, nil)
}
