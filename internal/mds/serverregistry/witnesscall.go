package serverregistry

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
)

// witnessConnection carries one call at a time, so a slow witness receives no backlog.
type witnessConnection struct {
	lock *semaphore.Weighted
	// client is nil until a dial has succeeded. closeClient then ends it.
	client      *control.Client
	closeClient context.CancelFunc
}

// NewWitnessCall returns the function with which a member calls a data server as its
// witness. Its connections stay open until lifetime ends, because commits can wait for it.
func NewWitnessCall(lifetime context.Context, tlsConfig *tls.Config) metastore.WitnessCall {
	var connectionByTarget sync.Map
	return func(ctx context.Context, target metastore.Witness, update witness.Record) (witness.Record, error) {
		value, _ := connectionByTarget.LoadOrStore(target, &witnessConnection{lock: semaphore.NewWeighted(1)})
		connection := value.(*witnessConnection)
		if err := connection.lock.Acquire(ctx, 1); err != nil {
			return witness.Record{}, err
		}
		defer connection.lock.Release(1)
		request := control.WitnessRequest{Store: object.StoreID(target.ID), Record: update}
		if connection.client != nil {
			if merged, err := connection.mergeRecord(ctx, request); !errors.Is(err, rpc.ErrClosed) {
				return merged, err
			}
		}
		client, err := control.Dial(ctx, target.Address, tlsConfig)
		if err != nil {
			return witness.Record{}, err
		}
		clientLifetime, closeClient := context.WithCancel(lifetime)
		context.AfterFunc(clientLifetime, func() { client.Close() })
		connection.client, connection.closeClient = client, closeClient
		return connection.mergeRecord(ctx, request)
	}
}

func (c *witnessConnection) mergeRecord(ctx context.Context, request control.WitnessRequest) (witness.Record, error) {
	merged, err := c.client.MergeWitnessRecord(ctx, request)
	if err != nil {
		c.closeClient()
		c.client = nil
	}
	return merged, err
}
