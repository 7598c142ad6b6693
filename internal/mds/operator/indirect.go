package operator

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// ExecuteIndirectCall implements admin.Backend.
func (b *Backend) ExecuteIndirectCall(ctx context.Context, call object.IndirectCall) (object.IndirectResult, error) {
	result := b.Layouts.ExecuteIndirectCall(ctx, call)
	if call.Procedure != object.IndirectRead && call.Procedure != object.IndirectGetSize && result.Outcome == object.IndirectDone {
		b.AwaitInvalidations()
		return result, b.finishChange(ctx, nil)
	}
	return result, b.finishCall(ctx, nil)
}
