package session

import (
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
)

// ChangeCounts counts the requests of a session that the outage of a log witness could keep in their slots.
type ChangeCounts struct {
	// Running counts the operations that wait for no client, and will hold their reply if they succeed.
	Running atomic.Int32
	// Truncating counts the truncates whose wait for other clients has ended, until they are in Held.
	Truncating atomic.Int32
	// Held counts the transmissions with Request.IsReplyHeld whose reply has not been sent.
	Held atomic.Int32
}

// GetChangeCounts returns the counts of the request's session. They stay valid after EndRequest.
func (r *Request) GetChangeCounts() *ChangeCounts { return &r.session.changeCounts }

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
