package connlimit

import (
	"net"
	"net/netip"
	"sync/atomic"
	"time"
)

// Permit stands for one admitted connection. It implements rpc.Limiter.
type Permit struct {
	limiter    *Limiter
	connection atomic.Pointer[net.Conn]
	host       netip.Addr
	timer      *time.Timer
	// hasLeftPools is set by authentication, eviction or release, whichever is first.
	// From then on the Permit holds no slot.
	hasLeftPools atomic.Bool
}

// ReserveLargeMessage waits until the unauthenticated connection may receive large messages.
func (p *Permit) ReserveLargeMessage() { p.limiter.largeMessages.acquireSlot(p) }

// MarkAuthenticated ends the limits of an unauthenticated connection.
func (p *Permit) MarkAuthenticated() {
	p.timer.Stop()
	p.releaseSlots()
}

// ReplaceConnection names the connection that an eviction closes. It must precede MarkAuthenticated.
func (p *Permit) ReplaceConnection(connection net.Conn) {
	p.connection.Store(&connection)
	if p.hasLeftPools.Load() {
		connection.Close()
	}
}

// Release must be called once, when the connection has ended.
func (p *Permit) Release() {
	p.MarkAuthenticated()
	p.limiter.removeConnection(p.host)
}

// evict closes the connection unless it has authenticated.
func (p *Permit) evict() {
	if p.releaseSlots() {
		(*p.connection.Load()).Close()
	}
}

// releaseSlots reports whether this call has set hasLeftPools.
func (p *Permit) releaseSlots() bool {
	isFirst := !p.hasLeftPools.Swap(true)
	p.limiter.unauthenticated.releaseSlot(p)
	p.limiter.largeMessages.releaseSlot(p)
	return isFirst
}
