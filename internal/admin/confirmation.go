package admin

import (
	"context"
	"fmt"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const confirmWritesPath = "/v1/confirm-writes"

// ConfirmWrites implements Backend.
func (c *Client) ConfirmWrites(ctx context.Context, queries []object.WriteQuery) (positions []object.WritePosition, err error) {
	if err := c.call(ctx, confirmWritesPath, queries, &positions); err != nil {
		return nil, err
	}
	if len(positions) != len(queries) {
		return nil, fmt.Errorf("the reply has %d write positions, expected %d", len(positions), len(queries))
	}
	return positions, nil
}
