package rpc

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Limits of a connection with a Limiter, until MarkAuthenticated.
const (
	// largeMessageSize is the length above which a message needs Limiter.ReserveLargeMessage.
	largeMessageSize = 16 << 10
	// These admit the retransmissions of a client whose session is lost.
	maxUnauthenticatedCalls = 128
	maxUnauthenticatedBytes = 64 << 10
)

// Limiter shares resources among the connections that have not authenticated.
type Limiter interface {
	// ReserveLargeMessage returns once the connection may allocate large messages, or is closed.
	ReserveLargeMessage()
	// MarkAuthenticated is called at most once.
	MarkAuthenticated()
}

// MarkAuthenticated reports that the peer has proved its right to the service.
// The limits of Config then apply. Repeated calls cost one atomic load.
func (c *Conn) MarkAuthenticated() {
	if !c.isUnauthenticated.Load() || !c.isUnauthenticated.Swap(false) {
		return
	}
	c.config.Limiter.MarkAuthenticated()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.startBacklog()
}

func (c *Conn) getInFlightLimits() (callCount, byteCount int) {
	if c.isUnauthenticated.Load() {
		return min(c.config.MaxInFlightCalls, maxUnauthenticatedCalls), min(c.config.MaxInFlightBytes, maxUnauthenticatedBytes)
	}
	return c.config.MaxInFlightCalls, c.config.MaxInFlightBytes
}

// authenticatePrefix applies Config.IsAuthentic to the large call that is next in the input.
func (c *Conn) authenticatePrefix() error {
	// The RPC version, the program, its version and the procedure precede the credential.
	const credentialOffset = messagePrefixSize + 4*4
	if c.config.IsAuthentic == nil || !c.isUnauthenticated.Load() {
		return nil
	}
	if err := c.reader.fill(idleBufferSize); err != nil {
		return err
	}
	decoder := xdr.NewDecoder(c.reader.unread[credentialOffset:idleBufferSize])
	if decodeCredential(decoder, new(Credential)) == 0 && c.config.IsAuthentic(decoder.Remaining()) {
		c.MarkAuthenticated()
	}
	return nil
}

// admitLargeMessage applies the Limiter. The connection takes its slot only after
// awaitInput, so a peer that stalls in the middle of a message delays nobody.
func (c *Conn) admitLargeMessage(awaitInput func() error) error {
	if !c.isUnauthenticated.Load() {
		return nil
	}
	if err := awaitInput(); err != nil {
		return err
	}
	c.config.Limiter.ReserveLargeMessage()
	// Unlike Read, these report a closed transport even if input is buffered.
	if c.reader.socket != nil {
		return c.reader.socket.Control(func(uintptr) {})
	}
	return c.transport.SetReadDeadline(time.Time{})
}
