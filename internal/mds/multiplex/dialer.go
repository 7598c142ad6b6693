package multiplex

import (
	"context"
	"net"
	"sync"
)

// Dialer opens streams. All open streams to one address share a connection, which
// ends with the last of them. The zero value is ready to use.
type Dialer struct {
	mutex          sync.Mutex
	linksByAddress map[string]*sharedLink
}

// sharedLink is a link that may still be connecting.
type sharedLink struct {
	// streamCount includes the streams that are being opened. Dialer.mutex guards it.
	streamCount int
	// connected is closed once link or err is set.
	connected chan struct{}
	link      *link
	err       error
}

// OpenStream returns a stream to address. It calls dial if it needs a new connection,
// whose failure is then also the result of concurrent calls.
func (d *Dialer) OpenStream(ctx context.Context, address string, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	shared, isNew := d.acquireLink(address)
	if isNew {
		d.connectLink(ctx, address, shared, dial)
	}
	opened, err := shared.openStream(ctx)
	if err != nil {
		d.releaseLink(address, shared)
		return nil, err
	}
	opened.onClose = func() { d.releaseLink(address, shared) }
	return opened, nil
}

func (d *Dialer) acquireLink(address string) (shared *sharedLink, isNew bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.linksByAddress == nil {
		d.linksByAddress = map[string]*sharedLink{}
	}
	if shared = d.linksByAddress[address]; shared == nil {
		shared, isNew = &sharedLink{connected: make(chan struct{})}, true
		d.linksByAddress[address] = shared
	}
	shared.streamCount++
	return shared, isNew
}

func (d *Dialer) releaseLink(address string, shared *sharedLink) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if shared.streamCount--; shared.streamCount == 0 {
		d.forgetLinkLocked(address, shared)
		if shared.link != nil {
			shared.link.fail(net.ErrClosed)
		}
	}
}

// forgetLink makes the next stream to address use a new connection.
func (d *Dialer) forgetLink(address string, shared *sharedLink) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.forgetLinkLocked(address, shared)
}

func (d *Dialer) forgetLinkLocked(address string, shared *sharedLink) {
	if d.linksByAddress[address] == shared {
		delete(d.linksByAddress, address)
	}
}

func (d *Dialer) connectLink(ctx context.Context, address string, shared *sharedLink, dial func(context.Context) (net.Conn, error)) {
	defer close(shared.connected)
	var connection net.Conn
	if connection, shared.err = dial(ctx); shared.err != nil {
		d.forgetLink(address, shared)
		return
	}
	shared.link = startLink(connection, requestFlushDelay)
	go func() {
		err := shared.link.receiveFrames(nil)
		d.forgetLink(address, shared)
		shared.link.fail(err)
	}()
}

func (s *sharedLink) openStream(ctx context.Context) (*stream, error) {
	select {
	case <-s.connected:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if s.err != nil {
		return nil, s.err
	}
	return s.link.openStream()
}
