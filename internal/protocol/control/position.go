package control

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// PositionRequest carries a committed position of the admitted term.
type PositionRequest struct {
	Header  Header
	History HistoryPosition
}

// CodeXDR implements xdr.Value.
func (v *PositionRequest) CodeXDR(c *xdr.Codec) {
	v.Header.CodeXDR(c)
	v.History.CodeXDR(c)
}

// SavePosition returns once Identity.History of this and every later run covers request.History.
func (c *Client) SavePosition(ctx context.Context, request PositionRequest) error {
	return c.sendCall(ctx, procedureSavePosition, &request, nil, nil)
}
