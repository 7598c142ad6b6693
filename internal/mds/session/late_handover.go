package session

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
)

// RecordLateHandover implements recovery.Timing.RecordLateHandover.
func (m *Manager) RecordLateHandover(key clientstate.Key) {
	if c := m.findClient(key); c != nil {
		c.lateHandoverTime.Store(new(time.Now()))
	}
}

// GetLateHandoverTime returns the time of the latest RecordLateHandover for a client, or zero.
func (m *Manager) GetLateHandoverTime(key clientstate.Key) time.Time {
	if c := m.findClient(key); c != nil {
		if handoverTime := c.lateHandoverTime.Load(); handoverTime != nil {
			return *handoverTime
		}
	}
	return time.Time{}
}
