// Package connlimit bounds the connections of a listener, and the memory and
// time that a peer can use before it has authenticated.
package connlimit

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// DefaultMaxHostConnectionCount is the default limit of one client address on an NFS port.
const DefaultMaxHostConnectionCount = 2048

// Config holds the limits of one listener.
type Config struct {
	MaxConnectionCount     int
	MaxHostConnectionCount int
	// MaxUnauthenticatedCount limits the connections that have not authenticated, and
	// MaxLargeMessageCount those of them that may receive large messages.
	MaxUnauthenticatedCount int
	MaxLargeMessageCount    int
	// AuthenticationTimeout closes a connection that has not authenticated.
	AuthenticationTimeout time.Duration
	// EvictionTimeout replaces AuthenticationTimeout while another connection waits
	// for one of the two limits above. A burst of real clients thus waits, and is not refused.
	EvictionTimeout time.Duration
}

// NewNFSConfig returns the limits of an NFS port. Zero selects DefaultMaxHostConnectionCount.
func NewNFSConfig(maxHostConnectionCount int) Config {
	// A forwarded connection takes two descriptors, and the store needs its own.
	maxConnectionCount := uint64(1 << 16)
	var descriptors unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors) == nil {
		maxConnectionCount = min(maxConnectionCount, descriptors.Cur/5*2)
	}
	return Config{
		MaxConnectionCount:      int(maxConnectionCount),
		MaxHostConnectionCount:  cmp.Or(maxHostConnectionCount, DefaultMaxHostConnectionCount),
		MaxUnauthenticatedCount: min(4096, int(maxConnectionCount)/2),
		MaxLargeMessageCount:    128,
		AuthenticationTimeout:   30 * time.Second,
		EvictionTimeout:         5 * time.Second,
	}
}

// NewTLSConfig returns the limits of a port that requires the cluster key. Holders of the key are not limited.
func NewTLSConfig() Config {
	return Config{
		MaxConnectionCount: math.MaxInt, MaxHostConnectionCount: math.MaxInt, MaxUnauthenticatedCount: 1024,
		AuthenticationTimeout: 15 * time.Second, EvictionTimeout: 5 * time.Second,
	}
}

// Limiter applies one Config. It is safe for concurrent use.
type Limiter struct {
	config                         Config
	unauthenticated, largeMessages *pool

	mutex           sync.Mutex
	connectionCount int
	countByHost     map[netip.Addr]int
}

// New returns a Limiter without connections.
func New(config Config) *Limiter {
	return &Limiter{
		config:          config,
		unauthenticated: newPool(config.MaxUnauthenticatedCount, config.EvictionTimeout),
		largeMessages:   newPool(config.MaxLargeMessageCount, config.EvictionTimeout),
		countByHost:     map[netip.Addr]int{},
	}
}

// GetHost returns the IP address of the peer, or the zero value if connection is not TCP.
func GetHost(connection net.Conn) netip.Addr {
	address, _ := connection.RemoteAddr().(*net.TCPAddr)
	return address.AddrPort().Addr().Unmap()
}

// Admit counts connection until Permit.Release, or closes it and returns the
// limit that it exceeds. It waits while too many connections are unauthenticated.
func (l *Limiter) Admit(connection net.Conn) (*Permit, error) {
	p := &Permit{limiter: l, host: GetHost(connection)}
	p.connection.Store(&connection)
	if err := l.addConnection(p.host); err != nil {
		connection.Close()
		return nil, err
	}
	l.unauthenticated.acquireSlot(p)
	p.timer = time.AfterFunc(l.config.AuthenticationTimeout, p.evict)
	return p, nil
}

func (l *Limiter) addConnection(host netip.Addr) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.countByHost[host] >= l.config.MaxHostConnectionCount:
		return fmt.Errorf("host %s has reached its limit of %d connections", host, l.config.MaxHostConnectionCount)
	case l.connectionCount >= l.config.MaxConnectionCount:
		return fmt.Errorf("the port has reached its limit of %d connections", l.config.MaxConnectionCount)
	}
	l.connectionCount++
	l.countByHost[host]++
	return nil
}

func (l *Limiter) removeConnection(host netip.Addr) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connectionCount--
	if l.countByHost[host]--; l.countByHost[host] == 0 {
		delete(l.countByHost, host)
	}
}
