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
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/quorum"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
)

// witnessConnection carries the concurrent calls to one address.
type witnessConnection struct {
	lock *semaphore.Weighted
	// client is nil until a dial has succeeded.
	client *control.Client
}

// NewWitnessCall returns the function with which a member calls its witnesses. The connections
// are its own and stay open until lifetime ends, because elections and commits wait for them.
func NewWitnessCall(lifetime context.Context, tlsConfig *tls.Config) metastore.WitnessCall {
	var connectionByAddress sync.Map
	return func(ctx context.Context, target quorum.Witness, update witness.Record) (witness.Reply, error) {
		connection, found := connectionByAddress.Load(target.Address)
		if !found {
			connection, _ = connectionByAddress.LoadOrStore(target.Address, &witnessConnection{lock: semaphore.NewWeighted(1)})
		}
		client, err := connection.(*witnessConnection).getClient(ctx, lifetime, target.Address, tlsConfig)
		if err != nil {
			return witness.Reply{}, err
		}
		reply, err := client.MergeWitnessRecord(ctx, control.WitnessRequest{Store: object.StoreID(target.ID), Record: update})
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			client.Close() // It may be half-open.
		}
		return reply, err
	}
}

func (c *witnessConnection) getClient(ctx, lifetime context.Context, address string, tlsConfig *tls.Config) (*control.Client, error) {
	if err := c.lock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.lock.Release(1)
	if c.client != nil {
		select {
		case <-c.client.Done():
		default:
			return c.client, nil
		}
	}
	client, err := control.Dial(ctx, address, tlsConfig)
	if c.client = client; err != nil {
		return nil, err
	}
	go func() {
		select {
		case <-lifetime.Done():
			client.Close()
		case <-client.Done():
		}
	}()
	return client, nil
}

// identifyServer uses a connection of its own.
func identifyServer(ctx context.Context, tlsConfig *tls.Config, address string) (control.Identity, error) {
	return queryServer(ctx, tlsConfig, address, (*control.Client).Identify)
}

func queryServer(
	ctx context.Context, tlsConfig *tls.Config, address string, query func(*control.Client, context.Context) (control.Identity, error),
) (control.Identity, error) {
	ctx, cancel := context.WithTimeout(ctx, reachabilityTimeout)
	defer cancel()
	client, err := control.Dial(ctx, address, tlsConfig)
	if err != nil {
		return control.Identity{}, err
	}
	defer client.Close()
	return query(client, ctx)
}
