// Package multiplex carries many streams over one connection between two members,
// so that their small messages share packets and system calls (journal/scale-run.md).
// Each stream has its own flow control, so a stalled one delays no other.
package multiplex

import (
	"context"
	"crypto/tls"
	"math"
	"net"
	"sync"

	"github.com/xtaci/smux"
)

// streamWindowSize limits the unread bytes of one stream.
const streamWindowSize = 256 << 10

func newSessionConfig() *smux.Config {
	config := smux.DefaultConfig()
	config.Version, config.KeepAliveDisabled = 2, true
	// A limit for the whole session would let stalled streams block the others.
	config.MaxStreamBuffer, config.MaxReceiveBuffer = streamWindowSize, math.MaxInt32
	return config
}

// stream is a net.Conn whose Close never waits for the peer.
type stream struct {
	net.Conn
	closeOnce sync.Once
	// release may be nil.
	release func()
}

func (s *stream) Close() error {
	s.closeOnce.Do(func() {
		go s.Conn.Close()
		if s.release != nil {
			s.release()
		}
	})
	return nil
}

// Serve calls handle in a new goroutine for each stream of connection, and closes the
// stream afterwards. It returns when ctx or connection has ended and all calls have returned.
func Serve(ctx context.Context, connection net.Conn, handle func(net.Conn)) {
	transport := newCoalescer(connection)
	defer transport.Close()
	session, err := smux.Server(transport, newSessionConfig())
	if err != nil {
		return
	}
	var handlers sync.WaitGroup
	defer handlers.Wait()
	defer session.Close()
	defer context.AfterFunc(ctx, func() { session.Close() })()
	for {
		accepted, err := session.AcceptStream()
		if err != nil {
			return
		}
		handlers.Go(func() {
			served := &stream{Conn: accepted}
			defer served.Close()
			handle(served)
		})
	}
}

// Dialer opens streams. All open streams to one address share a connection, which
// ends with the last of them. The zero value is ready to use.
type Dialer struct {
	mutex          sync.Mutex
	linksByAddress map[string]*link
}

// link is one connection. Dialer.mutex guards streamCount, which includes streams that are being opened.
type link struct {
	streamCount int
	// connected is closed once session or err is set.
	connected chan struct{}
	session   *smux.Session
	err       error
}

// OpenStream returns a stream to address. It calls dial if it needs a new connection.
// If ctx ends during the call, the other streams to address may end too.
func (d *Dialer) OpenStream(ctx context.Context, address string, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	shared, isNew := d.acquireLink(address)
	if isNew {
		shared.connect(ctx, dial)
	}
	opened, err := shared.openStream(ctx)
	if err != nil {
		d.releaseLink(address, shared, ctx.Err() == nil)
		return nil, err
	}
	return &stream{Conn: opened, release: func() { d.releaseLink(address, shared, false) }}, nil
}

func (d *Dialer) acquireLink(address string) (shared *link, isNew bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.linksByAddress == nil {
		d.linksByAddress = map[string]*link{}
	}
	if shared = d.linksByAddress[address]; shared == nil {
		shared, isNew = &link{connected: make(chan struct{})}, true
		d.linksByAddress[address] = shared
	}
	shared.streamCount++
	return shared, isNew
}

func (d *Dialer) releaseLink(address string, shared *link, hasFailed bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	shared.streamCount--
	if (hasFailed || shared.streamCount == 0) && d.linksByAddress[address] == shared {
		delete(d.linksByAddress, address)
	}
	if shared.streamCount == 0 && shared.session != nil {
		shared.session.Close()
	}
}

func (l *link) connect(ctx context.Context, dial func(context.Context) (net.Conn, error)) {
	defer close(l.connected)
	var connection net.Conn
	if connection, l.err = dial(ctx); l.err != nil {
		return
	}
	transport := newCoalescer(connection)
	if l.session, l.err = smux.Client(transport, newSessionConfig()); l.err != nil {
		transport.Close()
	}
}

func (l *link) openStream(ctx context.Context) (net.Conn, error) {
	select {
	case <-l.connected:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if l.err != nil {
		return nil, l.err
	}
	// OpenStream takes no context, and blocks while the peer reads nothing.
	defer context.AfterFunc(ctx, func() { l.session.Close() })()
	return l.session.OpenStream()
}

// closeTransport omits the TLS alert, which could wait for a paused peer.
func closeTransport(connection net.Conn) error {
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		connection = encrypted.NetConn()
	}
	return connection.Close()
}
