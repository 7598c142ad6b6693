package session

import "slices"

// RecordPushReceiver makes it durable that the client of request receives pushes, so that the next leader honors its lease.
func (m *Manager) RecordPushReceiver(request *Request) {
	c := request.session.client
	if c.receivesPushes.Load() {
		return
	}
	m.mutex.Lock()
	defer m.unlock()
	// A revoked client must not get its record back.
	if !c.receivesPushes.Swap(true) && c.recordedLease != 0 && m.findClient(c.key) == c {
		m.submitRecord(c)
	}
}

// HasPushReceiverInGrace reports whether a client that receives pushes may have opens that it has not reclaimed.
func (m *Manager) HasPushReceiverInGrace() bool {
	return m.IsGraceActive() && slices.ContainsFunc(m.inheritedReceivers, func(c *client) bool { return c.isInGrace.Load() })
}
