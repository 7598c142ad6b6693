package operator

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// ConfirmWrites implements admin.Backend. The queries run concurrently, so that the registry batches their calls.
func (b *Backend) ConfirmWrites(ctx context.Context, queries []object.WriteQuery) ([]object.WritePosition, error) {
	positions := make([]object.WritePosition, len(queries))
	var group errgroup.Group
	group.SetLimit(object.MaxWriteQueryCount)
	for index, query := range queries {
		group.Go(func() (err error) {
			positions[index], err = b.Layouts.ConfirmWrites(ctx, query)
			return err
		})
	}
	return positions, b.finishCall(ctx, group.Wait())
}
