package mirrorcopy

import (
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
)

// connectionsPerSource spreads the chunks of a large copy over several TLS
// streams, because one core encrypts and sends a stream more slowly than a disk
// reads. See journal/copy-protocol.md.
const connectionsPerSource = 4

// connectionKey names one of the connections to a source.
type connectionKey struct {
	address string
	index   uint64
}

// connectionPool keeps the connections to sources open, so that a small copy
// needs no TLS handshake.
type connectionPool struct {
	tlsConfig *tls.Config
	dials     singleflight.Group

	mutex       sync.Mutex
	clientByKey map[connectionKey]*control.Client // nil after closeAll
}

func newConnectionPool(tlsConfig *tls.Config) *connectionPool {
	return &connectionPool{tlsConfig: tlsConfig, clientByKey: make(map[connectionKey]*control.Client)}
}

// getClient returns an open connection to address, for the chunk at offset.
// Concurrent callers share one attempt to connect.
func (p *connectionPool) getClient(ctx context.Context, address string, offset uint64) (*control.Client, error) {
	key := connectionKey{address: address, index: offset / control.ChunkSize % connectionsPerSource}
	select {
	case result := <-p.dials.DoChan(fmt.Sprint(key), func() (any, error) { return p.findOrDial(key) }):
		return result.Val.(*control.Client), result.Err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (p *connectionPool) findOrDial(key connectionKey) (*control.Client, error) {
	p.mutex.Lock()
	client := p.clientByKey[key]
	p.mutex.Unlock()
	if client != nil && !isClosed(client) {
		return client, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), sourceTimeout)
	defer cancel()
	client, err := control.Dial(ctx, key.address, p.tlsConfig)
	if err != nil {
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.clientByKey == nil {
		client.Close()
		return nil, control.ErrInterrupted
	}
	maps.DeleteFunc(p.clientByKey, func(_ connectionKey, pooled *control.Client) bool { return isClosed(pooled) })
	p.clientByKey[key] = client
	return client, nil
}

func isClosed(client *control.Client) bool {
	select {
	case <-client.Done():
		return true
	default:
		return false
	}
}

func (p *connectionPool) closeAll() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, client := range p.clientByKey {
		client.Close()
	}
	p.clientByKey = nil
}
