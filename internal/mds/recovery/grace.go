package recovery

import (
	"maps"
	"slices"
	"time"
)

// ClientKey identifies one client incarnation, that is, one pair of owner ID
// and verifier. It is durable: it stays the same across metadata server
// restarts, and it is never reused. The zero ClientKey identifies no client.
type ClientKey uint64

// Grace is the per-client grace period that follows a metadata server restart
// (RFC 8881 section 8.4.2.1). It performs no I/O and reads no clock.
//
// A client is in grace from the restart until it completes its reclaim, is
// removed, or expires. No client enters grace later, so a Grace that has ended
// stays ended. Grace is not safe for concurrent use.
type Grace struct {
	startTime time.Time
	deadline  time.Time
	endTime   time.Time
	missing   map[ClientKey]struct{}
}

// NewGrace starts a grace period of length period for the recorded clients.
// Without clients it ends at once.
func NewGrace(now time.Time, period time.Duration, clients []ClientKey) *Grace {
	grace := &Grace{
		startTime: now,
		deadline:  now.Add(period),
		endTime:   now,
		missing:   make(map[ClientKey]struct{}, len(clients)),
	}
	for _, client := range clients {
		grace.missing[client] = struct{}{}
	}
	return grace
}

// IsActive reports whether any client is still in grace.
func (g *Grace) IsActive() bool { return len(g.missing) > 0 }

// HasClient reports whether client is still in grace.
func (g *Grace) HasClient(client ClientKey) bool {
	_, found := g.missing[client]
	return found
}

// RemoveClient ends the grace of client, after its RECLAIM_COMPLETE or the
// release of its state. It reports whether the client was in grace.
func (g *Grace) RemoveClient(now time.Time, client ClientKey) bool {
	if !g.HasClient(client) {
		return false
	}
	delete(g.missing, client)
	g.endTime = now
	return true
}

// ListMissingClients returns the clients that are still in grace, in key order.
func (g *Grace) ListMissingClients() []ClientKey {
	return slices.Sorted(maps.Keys(g.missing))
}

// ListExpiredClients returns the clients that are still in grace if the
// deadline has passed, and otherwise nil. They stay in grace until
// RemoveClient, so that the caller can first record the loss of their state.
func (g *Grace) ListExpiredClients(now time.Time) []ClientKey {
	if now.Before(g.deadline) {
		return nil
	}
	return g.ListMissingClients()
}

// GetRemainingTime returns the time until the deadline, or 0 if the deadline
// has passed or the grace period has ended.
func (g *Grace) GetRemainingTime(now time.Time) time.Duration {
	if !g.IsActive() {
		return 0
	}
	return max(0, g.deadline.Sub(now))
}

// GetDuration returns how long the grace period lasted, or has lasted so far.
func (g *Grace) GetDuration(now time.Time) time.Duration {
	if g.IsActive() {
		return now.Sub(g.startTime)
	}
	return g.endTime.Sub(g.startTime)
}
