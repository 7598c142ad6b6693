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

// writeConfirmer supplies ConfirmWrites and RecordWrites of objectstore.Config.
//
// Both have the sequence number recorded before they ask about an object. The MDS confirms nothing of a writer
// that it has revoked without a fence, and a later revocation takes a sequence number that covers the writes.
type writeConfirmer struct {
	// queryMDS is Config.ConfirmWrites.
	queryMDS objectstore.ConfirmFunc
	recorder *flushRecorder
	// store is nil until it is open.
	store atomic.Pointer[objectstore.Store]
}

func (c *writeConfirmer) confirmWrites(ctx context.Context, queries []object.WriteQuery) ([]object.WritePosition, error) {
	if err := c.recordSequence(ctx); err != nil {
		return nil, err
	}
	return c.queryMDS(ctx, queries)
}

func (c *writeConfirmer) recordWrites(ctx context.Context, queries []object.WriteQuery) ([]object.WritePosition, error) {
	if err := c.recordSequence(ctx); err != nil {
		return nil, err
	}
	return c.confirmUnlessRevoked(ctx, queries)
}

func (c *writeConfirmer) recordSequence(ctx context.Context) error {
	store := c.store.Load()
	if store == nil {
		return errors.New("the store is not open yet")
	}
	if err := store.Sync(); err != nil {
		return err
	}
	return c.recorder.awaitRecord(ctx, store.GetSequence())
}

// confirmUnlessRevoked confirms each query in whole, unless its object has missed the fence of a revocation.
func (c *writeConfirmer) confirmUnlessRevoked(ctx context.Context, queries []object.WriteQuery) ([]object.WritePosition, error) {
	// No other mirror can lack a write from before every grant, so only a revocation leaves it unconfirmed.
	earliestWrite := object.WritePosition{Count: 1}
	probes := make([]object.WriteQuery, len(queries))
	for index, query := range queries {
		probes[index] = object.WriteQuery{Object: query.Object, LastWrite: earliestWrite}
	}
	positions, err := c.queryMDS(ctx, probes)
	for index := range positions {
		if positions[index] == earliestWrite {
			positions[index] = queries[index].LastWrite
		}
	}
	return positions, err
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
