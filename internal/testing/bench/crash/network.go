package crash

import (
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"
)

// network disconnects one client from chosen addresses. It is safe for concurrent use.
type network struct {
	mutex                sync.Mutex
	isBlocked            map[string]bool
	connectionsByAddress map[string][]net.Conn
}

func newNetwork() *network {
	return &network{isBlocked: map[string]bool{}, connectionsByAddress: map[string][]net.Conn{}}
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
	if err == nil {
		n.connectionsByAddress[address] = append(n.connectionsByAddress[address], connection)
	}
	return connection, err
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
