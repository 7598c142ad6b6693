package session

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
)

// TickInterval is the expected time between calls of Tick.
const TickInterval = 100 * time.Millisecond

// maxTickStep is the most time that one Tick counts. The rest of a longer
// interval is a pause of this process, during which no client could renew.
const maxTickStep = 5 * TickInterval

// renewLease reads no clock, and usually writes no shared cache line.
func (c *client) renewLease() {
	if !c.isRenewed.Load() {
		c.isRenewed.Store(true)
	}
}

// RecordReclaim notes that the client is reclaiming, which extends its grace at the next Tick.
// stateCount is the number of stateids and locked ranges that it has so far.
func (r *Request) RecordReclaim(stateCount int) {
	r.session.client.reclaimedStateCount.Store(int64(stateCount))
	r.session.client.isReclaiming.Store(true)
}

// tick is the result of one Tick.
type tick struct {
	time time.Time
	// pausedDuration is how long this process did not run before time.
	pausedDuration time.Duration
}

// GetPausedDuration returns how long this process did not run, or its log stalled, before now.
// That time counts against no client's timeout.
func (m *Manager) GetPausedDuration(now time.Time) time.Duration {
	return m.measureProcessPauses(now) + m.getStalledDuration()
}

func (m *Manager) getStalledDuration() time.Duration {
	if m.measureStalls == nil {
		return 0
	}
	return m.measureStalls()
}

// measureProcessPauses includes a pause that has just ended, whose Tick is still due.
func (m *Manager) measureProcessPauses(now time.Time) time.Duration {
	last := m.lastTick.Load()
	return last.pausedDuration + max(0, now.Sub(last.time)-maxTickStep)
}

// toServiceTime converts now to a clock that stops while this process is paused or its log stalls.
func (m *Manager) toServiceTime(now time.Time) time.Time {
	return now.Add(-m.lastTick.Load().pausedDuration - m.getStalledDuration())
}

// Tick removes the clients whose lease or grace has expired at now.
func (m *Manager) Tick(now time.Time) {
	m.mutex.Lock()
	defer m.unlock()
	lastTickTime := m.lastTick.Load().time
	elapsed := max(0, now.Sub(lastTickTime))
	step := min(elapsed, maxTickStep)
	m.lastTick.Store(&tick{time: lastTickTime.Add(elapsed), pausedDuration: m.measureProcessPauses(now)})

	for _, c := range m.clientByID {
		switch {
		case !c.isReclaiming.Swap(false):
		case c.getProfile().Has(clientstate.UsesWriteBack), c.reclaimedStateCount.Load() > c.maxReclaimedStateCount:
			// Any other client can repeat its reclaims without end, so only new state counts as its progress.
			c.maxReclaimedStateCount = max(c.maxReclaimedStateCount, c.reclaimedStateCount.Load())
			m.grace.RecordProgress(m.toServiceTime(now), c.key)
		default:
			m.grace.RecordReclaim(m.toServiceTime(now), c.key)
		}
	}
	for _, key := range m.grace.ListExpiredClients(m.toServiceTime(now)) {
		// A client may be unable to reclaim until it has the reply to a request of its lost session.
		if now.Sub(m.GetReplyDelayTime(key)) > m.leasePeriod {
			m.keeper.RecordMissedGrace(key, m.findClient(key).owner)
			m.expireClient(m.findClient(key), "grace period expired")
		}
	}
	m.saveAbsentTimes(m.toServiceTime(now))
	for _, c := range m.clientByID {
		// A request renews the lease before it stops being in progress, so
		// this order of the two checks cannot miss it.
		if isExecuting := slices.ContainsFunc(c.getSessions(), (*session).isExecuting); c.isRenewed.Swap(false) || isExecuting {
			c.idleTime = 0
			if c.conflict == conflictOpen {
				c.conflict = conflictDecided
			}
			continue
		}
		switch c.idleTime += step; {
		case c.idleTime <= m.leasePeriod:
		case c.key == 0:
			m.removeUnconfirmedClient(c)
		default:
			m.expireClient(c, "lease expired")
		}
	}
}

// expireClient revokes a client that may return. It cannot do so before its
// state is released, because its reclaims would conflict with its own old locks.
func (m *Manager) expireClient(c *client, reason string) {
	m.expireClientAs(c, c.computeHash(), reason)
}

// expireClientAs is expireClient with the identity for StateKeeper.RecordExpiry.
func (m *Manager) expireClientAs(c *client, identity clientstate.Identity, reason string) {
	m.expiringByOwner.Store(c.owner, c)
	m.afterUnlock = append(m.afterUnlock, func() { m.keeper.RecordExpiry(c.key, c.owner, identity) })
	m.revokeClient(c, reason)
	m.afterUnlock = append(m.afterUnlock, func() { m.expiringByOwner.Delete(c.owner) })
}
