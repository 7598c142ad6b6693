package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// maxHeldBytes is what a connection accepts during a partition, like a socket's send buffer.
const maxHeldBytes = 4 << 20

// deliveryTimeout limits the wait for a request or a reply that a fault can prevent.
const deliveryTimeout = 2 * time.Second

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
	mdsAddresses []string
	// holdingCount is the number of connections with held bytes.
	holdingCount atomic.Int32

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

// waitUntilHeld waits for held bytes on connectionCount connections, for at most deliveryTimeout.
func (n *network) waitUntilHeld(connectionCount int) {
	for start := time.Now(); int(n.holdingCount.Load()) < connectionCount && time.Since(start) < deliveryTimeout; {
		time.Sleep(deliveryTime)
	}
}

// checkPath returns an error if a request or a reply is lost. If it is held back,
// healed is not nil, and is closed when it may pass.
func (n *network) checkPath(path []string, isRequest bool) (healed <-chan struct{}, err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	isUnreachable := func(address string) bool { return slices.Contains(n.partition.Addresses, address) }
	switch {
	case !slices.ContainsFunc(path, isUnreachable) || (isRequest && n.partition.IsOneWay):
		return nil, nil
	case n.partition.IsReset:
		return nil, fmt.Errorf("injected partition from %s: %w", path[0], syscall.ECONNRESET)
	}
	return n.healed, nil
}

func (n *network) waitUntilPassable(path []string, isRequest bool, canceled <-chan struct{}) error {
	healed, err := n.checkPath(path, isRequest)
	if healed == nil {
		return err
	}
	select {
	case <-healed:
		return nil
	case <-canceled:
		return net.ErrClosed
	}
}

func (n *network) dialContext(ctx context.Context, protocol, address string) (net.Conn, error) {
	if err := n.waitUntilPassable([]string{address}, true, ctx.Done()); err != nil {
		return nil, err
	}
	socket, err := new(net.Dialer).DialContext(ctx, protocol, address)
	if err != nil {
		return nil, err
	}
	c := &connection{Conn: socket, network: n, address: address}
	c.lifetime, c.markClosed = context.WithCancel(context.Background())
	return c, nil
}

// connection delivers held bytes when the partition ends, even after Close, as TCP
// does. So servers receive the late writes of clients that have given up or died.
type connection struct {
	net.Conn
	network    *network
	address    string
	lifetime   context.Context
	markClosed func()
	// isForwarded means that the data server at address relays this connection to the MDS.
	isForwarded atomic.Bool

	// writeMutex orders the writes to Conn, and guards held and delivered.
	writeMutex sync.Mutex
	held       []byte
	// delivered is closed when held has been sent.
	delivered chan struct{}
	isHolding atomic.Bool
}

// getPath returns the servers that the connection needs, so that a partition from the MDS also cuts its forwarders.
func (c *connection) getPath() []string {
	if c.isForwarded.Load() {
		return append([]string{c.address}, c.network.mdsAddresses...)
	}
	return []string{c.address}
}

func (c *connection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if partitionErr := c.network.waitUntilPassable(c.getPath(), false, c.lifetime.Done()); partitionErr != nil {
		c.Close()
		return 0, partitionErr
	}
	return count, err
}

func (c *connection) Write(buffer []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	for len(c.held) >= maxHeldBytes && c.lifetime.Err() == nil {
		delivered := c.delivered
		c.writeMutex.Unlock()
		select {
		case <-delivered:
		case <-c.lifetime.Done():
		}
		c.writeMutex.Lock()
	}
	healed, err := c.network.checkPath(c.getPath(), true)
	switch {
	case c.lifetime.Err() != nil:
		return 0, net.ErrClosed
	case err != nil:
		// The reset follows any part of the message.
		count := 0
		if !c.isHolding.Load() && len(buffer) > 0 && c.SetWriteDeadline(time.Now().Add(time.Millisecond)) == nil {
			count, _ = c.Conn.Write(buffer[:rand.IntN(len(buffer))]) // err replaces its error.
		}
		_ = c.Conn.(*net.TCPConn).SetLinger(0) // It fails only for a closed socket.
		c.Close()
		return count, err
	case healed == nil && !c.isHolding.Load():
		return c.Conn.Write(buffer)
	case !c.isHolding.Swap(true):
		c.delivered = make(chan struct{})
		go c.deliverHeldBytes(healed)
	}
	c.held = append(c.held, buffer...)
	return len(buffer), nil
}

func (c *connection) deliverHeldBytes(healed <-chan struct{}) {
	c.network.holdingCount.Add(1)
	<-healed
	c.network.holdingCount.Add(-1)
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	err := c.SetWriteDeadline(time.Time{})
	if err == nil {
		_, err = c.Conn.Write(c.held)
	}
	c.held = nil
	c.isHolding.Store(false)
	close(c.delivered)
	if err != nil {
		c.Close()
	} else if c.lifetime.Err() != nil {
		go c.closeAfterReply()
	}
}

// closeAfterReply delays Close, because a server may drop the requests of a connection whose end it has already seen.
func (c *connection) closeAfterReply() {
	if c.SetReadDeadline(time.Now().Add(deliveryTimeout)) == nil {
		_, _ = c.Conn.Read(make([]byte, 1)) // An error also ends the wait.
	}
	time.Sleep(deliveryTime)
	c.Close()
}

func (c *connection) Close() error {
	c.markClosed()
	if c.isHolding.Load() {
		return c.SetReadDeadline(time.Now())
	}
	return c.Conn.Close()
}
