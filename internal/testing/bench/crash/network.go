package crash

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/route"
)

// network disconnects one client from chosen addresses. It is safe for concurrent use.
type network struct {
	mdsAddresses []string

	mutex                sync.Mutex
	isBlocked            map[string]bool
	connectionsByAddress map[string][]net.Conn
}

func newNetwork(mdsAddresses []string) *network {
	return &network{mdsAddresses: mdsAddresses, isBlocked: map[string]bool{}, connectionsByAddress: map[string][]net.Conn{}}
}

// dialContext holds the mutex while it connects, so that no connection escapes
// block. All addresses are local, so that takes no time.
func (n *network) dialContext(ctx context.Context, protocol, address string) (net.Conn, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isBlocked[address] {
		return nil, fmt.Errorf("injected partition from %s: %w", address, syscall.EHOSTUNREACH)
	}
	connection, err := new(net.Dialer).DialContext(ctx, protocol, address)
	if err != nil {
		return nil, err
	}
	n.connectionsByAddress[address] = append(n.connectionsByAddress[address], connection)
	if slices.Contains(n.mdsAddresses, address) {
		return connection, nil
	}
	return &dataConnection{Conn: connection}, nil
}

// dataConnection refuses to use its data server as a forwarder, which would bypass a block of the MDS addresses.
type dataConnection struct {
	net.Conn
	hasWritten bool
}

func (c *dataConnection) Write(record []byte) (int, error) {
	if !c.hasWritten && route.StartsWithQuery(record) {
		return 0, fmt.Errorf("injected partition from the forwarder %s: %w", c.RemoteAddr(), syscall.EHOSTUNREACH)
	}
	c.hasWritten = true
	return c.Conn.Write(record)
}

// block closes the connections to addresses, and refuses new ones.
func (n *network) block(addresses ...string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, address := range addresses {
		n.isBlocked[address] = true
		for _, connection := range n.connectionsByAddress[address] {
			connection.Close()
		}
		delete(n.connectionsByAddress, address)
	}
}

// unblock permits new connections to addresses.
func (n *network) unblock(addresses ...string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, address := range addresses {
		delete(n.isBlocked, address)
	}
}
