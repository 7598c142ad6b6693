package ds

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/objectstore"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const confirmationPollInterval = 10 * time.Millisecond

// writeConfirmer supplies objectstore.Config.ConfirmWrites.
type writeConfirmer struct {
	// queryMDS is Config.ConfirmWrites.
	queryMDS func(context.Context, []object.WriteQuery) ([]object.WritePosition, error)
	// isMDSOutdated means that the MDS has not been upgraded yet, and so undoes no write.
	isMDSOutdated atomic.Bool
}

func (c *writeConfirmer) confirmWrites(ctx context.Context, queries []object.WriteQuery) (positions []object.WritePosition, err error) {
	if c.queryMDS != nil && !c.isMDSOutdated.Load() {
		return c.queryMDS(ctx, queries)
	}
	for _, query := range queries {
		positions = append(positions, query.LastWrite)
	}
	return positions, nil
}

// writeExtent stores extent. It waits for up to mdsOutageTimeout while the store could not undo it.
func (s *server) writeExtent(ctx context.Context, handle filehandle.Handle, extent nfs3.Extent) error {
	for deadline := time.Now().Add(mdsOutageTimeout); time.Now().Before(deadline); {
		err := s.store.Write(handle.Object, convertToAccess(handle), extent.Offset, extent.Data, handle.Access == filehandle.AccessPartial)
		if !errors.Is(err, objectstore.ErrUnconfirmed) {
			return err
		}
		if !contexttime.Sleep(ctx, confirmationPollInterval) {
			return errConnectionAbandoned
		}
	}
	return nfs3.ErrJukebox
}
