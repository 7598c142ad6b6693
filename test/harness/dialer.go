package harness

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"syscall"
	"time"
)

// Dialer injects network faults between one client and chosen servers. Pass its
// DialContext in client.Options. The zero value injects none, and all methods
// are safe for concurrent use.
type Dialer struct {
	mutex         sync.Mutex
	linkByAddress map[string]*link
}

// link is the path to one server. Its mutex guards its connections' fields too.
type link struct {
	mutex                sync.Mutex
	isBlocked, isDelayed bool
	connections          map[*linkConnection]struct{}
	// repliesRestored is nil unless replies are delayed.
	repliesRestored chan struct{}
}

type linkConnection struct {
	net.Conn
	link         *link
	delayedBytes []byte
	// lifetime ends at Close.
	lifetime   context.Context
	markClosed context.CancelFunc
}

func (d *Dialer) getLink(address string) *link {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.linkByAddress == nil {
		d.linkByAddress = map[string]*link{}
	}
	if d.linkByAddress[address] == nil {
		d.linkByAddress[address] = &link{connections: map[*linkConnection]struct{}{}}
	}
	return d.linkByAddress[address]
}

func (d *Dialer) updateLinks(addresses []string, update func(*link)) {
	for _, address := range addresses {
		l := d.getLink(address)
		l.mutex.Lock()
		update(l)
		l.mutex.Unlock()
	}
}

// DialContext opens a connection, unless address is blocked.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	opened, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	l := d.getLink(address)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isBlocked {
		opened.Close()
		return nil, fmt.Errorf("address %s is blocked: %w", address, syscall.ECONNREFUSED)
	}
	connection := &linkConnection{Conn: opened, link: l}
	connection.lifetime, connection.markClosed = context.WithCancel(context.Background())
	l.connections[connection] = struct{}{}
	return connection, nil
}

// StartProxy returns a loopback address that leads to address through d, for a client that takes no dialer.
func (d *Dialer) StartProxy(t testing.TB, address string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	copyAndClose := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source) // The peer notices the close.
		destination.Close()
	}
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			dialed, err := d.DialContext(context.Background(), "tcp", address)
			if err != nil {
				accepted.Close()
				continue
			}
			go copyAndClose(dialed, accepted)
			go copyAndClose(accepted, dialed)
		}
	}()
	return listener.Addr().String()
}

// Block closes the connections to addresses, discards their delayed bytes, and
// refuses new connections.
func (d *Dialer) Block(addresses ...string) {
	d.updateLinks(addresses, func(l *link) {
		l.isBlocked = true
		for connection := range l.connections {
			connection.Conn.Close()
		}
		clear(l.connections)
	})
}

// Delay withholds all that the client sends to addresses, without an error,
// until Restore. The bytes then arrive even if the client has closed the connection.
func (d *Dialer) Delay(addresses ...string) {
	d.updateLinks(addresses, func(l *link) { l.isDelayed = true })
}

// DelayReplies withholds all that the client receives from addresses, callbacks included, until Restore.
func (d *Dialer) DelayReplies(addresses ...string) {
	d.updateLinks(addresses, func(l *link) { l.repliesRestored = make(chan struct{}) })
}

// Restore ends a Block, a Delay or a DelayReplies, and sends the delayed bytes.
func (d *Dialer) Restore(addresses ...string) {
	d.updateLinks(addresses, func(l *link) {
		l.isBlocked, l.isDelayed = false, false
		if l.repliesRestored != nil {
			close(l.repliesRestored)
			l.repliesRestored = nil
		}
		for connection := range l.connections {
			if _, err := connection.Conn.Write(connection.delayedBytes); err != nil {
				connection.Conn.Close()
			}
			connection.delayedBytes = nil
		}
	})
}

// CountDelayedBytes returns the number of bytes that Delay withholds from address.
func (d *Dialer) CountDelayedBytes(address string) (byteCount int) {
	d.updateLinks([]string{address}, func(l *link) {
		for connection := range l.connections {
			byteCount += len(connection.delayedBytes)
		}
	})
	return byteCount
}

func (c *linkConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.link.mutex.Lock()
	restored := c.link.repliesRestored
	c.link.mutex.Unlock()
	if restored != nil {
		select {
		case <-restored:
		case <-c.lifetime.Done():
			return 0, net.ErrClosed
		}
	}
	return byteCount, err
}

func (c *linkConnection) Write(data []byte) (int, error) {
	c.link.mutex.Lock()
	_, isOpen := c.link.connections[c]
	isDelayed := isOpen && c.link.isDelayed
	if isDelayed {
		c.delayedBytes = append(c.delayedBytes, data...)
	}
	c.link.mutex.Unlock()
	if isDelayed {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// Close leaves a socket with delayed bytes open, and only ends its reads.
func (c *linkConnection) Close() error {
	c.markClosed()
	c.link.mutex.Lock()
	defer c.link.mutex.Unlock()
	if len(c.delayedBytes) > 0 {
		return c.SetReadDeadline(time.Now())
	}
	delete(c.link.connections, c)
	return c.Conn.Close()
}
