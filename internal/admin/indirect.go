package admin

import (
	"context"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const indirectCallPath = "/v1/indirect-call"

// indirectCallTimeout exceeds the time for which the MDS holds a write behind a mark.
const indirectCallTimeout = 45 * time.Second

// NewIndirectCallClient is NewClient with a timeout that suits ExecuteIndirectCall.
func NewIndirectCallClient(config ClientConfig) *Client {
	client := NewClient(config)
	client.httpClient.Timeout = indirectCallTimeout
	return client
}

// ExecuteIndirectCall implements Backend.
func (c *Client) ExecuteIndirectCall(ctx context.Context, call object.IndirectCall) (object.IndirectResult, error) {
	var result object.IndirectResult
	err := c.call(ctx, indirectCallPath, call, &result)
	return result, err
}
