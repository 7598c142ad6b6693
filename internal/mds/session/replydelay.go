package session

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
)

// RecordReplyDelay records that a client has asked for the reply to an executed request, and has not received it.
func (m *Manager) RecordReplyDelay(key clientstate.Key) {
	if c := m.findClient(key); c != nil {
		c.renewLease()
		c.replyDelayTime.Store(new(time.Now()))
	}
}

// GetReplyDelayTime returns the time of the latest RecordReplyDelay for a client, or zero.
func (m *Manager) GetReplyDelayTime(key clientstate.Key) time.Time {
	if c := m.findClient(key); c != nil {
		if delayTime := c.replyDelayTime.Load(); delayTime != nil {
			return *delayTime
		}
	}
	return time.Time{}
}
