package load

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"syscall"
)

// Partition describes how a client is cut off.
type Partition struct {
	// Addresses lists the unreachable servers.
	Addresses []string
	// IsReset closes connections and refuses new ones. Otherwise bytes are held
	// back, and arrive late when the partition ends.
	IsReset bool
	// IsOneWay lets requests pass, so that only replies are held back or lost.
	IsOneWay bool
}

// network is the path from one client to the servers. It is safe for concurrent use.
type network struct {
	mutex     sync.Mutex
	partition Partition
	// healed is closed when partition ends.
	healed chan struct{}
}

func (n *network) startPartition(partition Partition) (heal func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.partition, n.healed = partition, make(chan struct{})
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.partition = Partition{}
		close(n.healed)
	}
}

// waitUntilPassable returns nil when a request or a reply may pass.
func (n *network) waitUntilPassable(address string, isRequest bool, canceled <-chan struct{}) error {
	n.mutex.Lock()
	partition, healed := n.partition, n.healed
	n.mutex.Unlock()
	if !slices.Contains(partition.Addresses, address) || (isRequest && partition.IsOneWay) {
		return nil
	}
	if partition.IsReset {
		return fmt.Errorf("injected partition from %s: %w", address, syscall.ECONNRESET)
	}
	select {
	case <-healed:
		return nil
	case <-canceled:
		return net.ErrClosed
	}
}

func (n *network) dialContext(ctx context.Context, protocol, address string) (net.Conn, error) {
	if err := n.waitUntilPassable(address, true, ctx.Done()); err != nil {
		return nil, err
	}
	socket, err := new(net.Dialer).DialContext(ctx, protocol, address)
	if err != nil {
		return nil, err
	}
	lifetime, cancel := context.WithCancel(context.Background())
	return &connection{Conn: socket, network: n, address: address, closed: lifetime.Done(), markClosed: cancel}, nil
}

type connection struct {
	net.Conn
	network    *network
	address    string
	closed     <-chan struct{}
	markClosed func()
}

func (c *connection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if partitionErr := c.network.waitUntilPassable(c.address, false, c.closed); partitionErr != nil {
		c.Close()
		return 0, partitionErr
	}
	return count, err
}

func (c *connection) Write(buffer []byte) (int, error) {
	if err := c.network.waitUntilPassable(c.address, true, c.closed); err != nil {
		c.Close()
		return 0, err
	}
	return c.Conn.Write(buffer)
}

func (c *connection) Close() error {
	c.markClosed()
	return c.Conn.Close()
}
