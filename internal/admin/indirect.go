package admin

import (
	"context"
	"encoding/json"
	"fmt"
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
	body, err := json.Marshal(call)
	if err != nil {
		return result, fmt.Errorf("encode the body of %s: %w", indirectCallPath, err)
	}
	attempt := func(ctx context.Context, address string) error {
		return c.callMember(ctx, address, indirectCallPath, body, &result)
	}
	if call.Procedure == object.IndirectWrite || call.Procedure == object.IndirectCommit {
		err = c.callWithTickets(ctx, attempt)
	} else {
		err = c.callWithRetries(ctx, func(address string) error { return attempt(ctx, address) })
	}
	return result, err
}
