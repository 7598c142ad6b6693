package mirrorcopy

import (
	"context"
	"crypto/tls"
	"maps"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/marrick-sequencing/mirrorfs/internal/control"
)

// connectionPool keeps one connection for each source, so that a small copy
// needs no TLS handshake. It holds at most one entry for each data server.
type connectionPool struct {
	tlsConfig *tls.Config
	dials     singleflight.Group

	mutex           sync.Mutex
	clientByAddress map[string]*control.Client // nil after closeAll
}

func newConnectionPool(tlsConfig *tls.Config) *connectionPool {
	return &connectionPool{tlsConfig: tlsConfig, clientByAddress: make(map[string]*control.Client)}
}

// getClient returns an open connection to address. Concurrent callers share one attempt.
func (p *connectionPool) getClient(ctx context.Context, address string) (*control.Client, error) {
	select {
	case result := <-p.dials.DoChan(address, func() (any, error) { return p.findOrDial(address) }):
		return result.Val.(*control.Client), result.Err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (p *connectionPool) findOrDial(address string) (*control.Client, error) {
	p.mutex.Lock()
	client := p.clientByAddress[address]
	p.mutex.Unlock()
	if client != nil && !isClosed(client) {
		return client, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), sourceTimeout)
	defer cancel()
	client, err := control.Dial(ctx, address, p.tlsConfig)
	if err != nil {
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.clientByAddress == nil {
		client.Close()
		return nil, control.ErrInterrupted
	}
	maps.DeleteFunc(p.clientByAddress, func(_ string, pooled *control.Client) bool { return isClosed(pooled) })
	p.clientByAddress[address] = client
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
	for _, client := range p.clientByAddress {
		client.Close()
	}
	p.clientByAddress = nil
}
