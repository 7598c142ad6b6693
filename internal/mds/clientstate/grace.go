package clientstate

import (
	"maps"
	"slices"
	"time"
)

// maxReclaimInterval is how long a client's grace outlasts its latest reclaim.
const maxReclaimInterval = 5 * time.Second

// absenceStepCount divides the period into the steps in which absence is counted, 10 s by default.
// A shorter term counts nothing, because a live client may be between two connection attempts.
const absenceStepCount = 9

// Grace is the per-client grace period that follows a metadata server restart
// (RFC 8881 section 8.4.2.1). It performs no I/O and reads no clock.
//
// A client is in grace from the restart until it completes its reclaim, is
// removed, or expires. No client enters grace later, so a Grace that has ended
// stays ended. Grace is not safe for concurrent use.
type Grace struct {
	startTime time.Time
	period    time.Duration
	endTime   time.Time
	// missing holds the deadline of each client in grace. Only RecordProgress moves it
	// beyond two periods after startTime.
	missing map[Key]time.Time
}

// NewGrace starts a grace period of length period for the recorded clients.
// Without clients it ends at once.
func NewGrace(now time.Time, period time.Duration, clients []Key) *Grace {
	grace := &Grace{
		startTime: now,
		period:    period,
		endTime:   now,
		missing:   make(map[Key]time.Time, len(clients)),
	}
	for _, client := range clients {
		grace.missing[client] = now.Add(period)
	}
	return grace
}

// ShortenPeriod subtracts the time for which client was absent in earlier terms.
func (g *Grace) ShortenPeriod(client Key, absentTime time.Duration) {
	g.missing[client] = g.startTime.Add(max(g.period-absentTime, g.period/absenceStepCount))
}

// GetAbsentTime returns the argument of ShortenPeriod for the next term, if client has not connected in this one.
func (g *Grace) GetAbsentTime(now time.Time, client Key) time.Duration {
	earlierTime := g.period - g.missing[client].Sub(g.startTime)
	return earlierTime + now.Sub(g.startTime).Truncate(g.period/absenceStepCount)
}

// IsActive reports whether any client is still in grace.
func (g *Grace) IsActive() bool { return len(g.missing) > 0 }

// HasClient reports whether client is still in grace.
func (g *Grace) HasClient(client Key) bool {
	_, found := g.missing[client]
	return found
}

// RecordReclaim postpones the deadline of a client that started late and is
// still reclaiming, so that it keeps its remaining opens, locks and reports.
func (g *Grace) RecordReclaim(now time.Time, client Key) {
	g.extendPeriod(client, min(now.Sub(g.startTime)+min(maxReclaimInterval, g.period), 2*g.period))
}

// RecordProgress is RecordReclaim without a limit, for a client that is known not to repeat its earlier reclaims.
func (g *Grace) RecordProgress(now time.Time, client Key) {
	g.extendPeriod(client, now.Sub(g.startTime)+min(maxReclaimInterval, g.period))
}

func (g *Grace) extendPeriod(client Key, duration time.Duration) {
	if deadline, found := g.missing[client]; found && duration > deadline.Sub(g.startTime) {
		g.missing[client] = g.startTime.Add(duration)
	}
}

// RemoveClient ends the grace of client, after its RECLAIM_COMPLETE or the
// release of its state. It reports whether the client was in grace.
func (g *Grace) RemoveClient(now time.Time, client Key) bool {
	if !g.HasClient(client) {
		return false
	}
	delete(g.missing, client)
	g.endTime = now
	return true
}

// ListMissingClients returns the clients that are still in grace, in key order.
func (g *Grace) ListMissingClients() []Key {
	return slices.Sorted(maps.Keys(g.missing))
}

// ListExpiredClients returns the clients whose deadline has passed, in key
// order. They stay in grace until RemoveClient, so that the caller can first
// record the loss of their state.
func (g *Grace) ListExpiredClients(now time.Time) []Key {
	var expired []Key
	for client, deadline := range g.missing {
		if !now.Before(deadline) {
			expired = append(expired, client)
		}
	}
	slices.Sort(expired)
	return expired
}

// GetRemainingTime returns the time until the last deadline, or 0 if it
// has passed or the grace period has ended.
func (g *Grace) GetRemainingTime(now time.Time) time.Duration {
	var remainingTime time.Duration
	for _, deadline := range g.missing {
		remainingTime = max(remainingTime, deadline.Sub(now))
	}
	return remainingTime
}

// GetDuration returns how long the grace period lasted, or has lasted so far.
func (g *Grace) GetDuration(now time.Time) time.Duration {
	if g.IsActive() {
		return now.Sub(g.startTime)
	}
	return g.endTime.Sub(g.startTime)
}
