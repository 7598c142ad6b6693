package session

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
)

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

// HasInheritedPushLease reports whether such a client may still rely on a push lease that it renewed renewalAge ago.
func (m *Manager) HasInheritedPushLease(renewalAge time.Duration) bool {
	return m.IsGraceActive() && slices.ContainsFunc(m.inheritedReceivers, func(c *client) bool {
		return c.isInGrace.Load() && renewalAge < coherence.PushLeaseDuration+time.Duration(c.pushLeaseExtension.Load())
	})
}

// SetPushLeaseExtension durably records the time that the client of request adds to coherence.PushLeaseDuration.
func (m *Manager) SetPushLeaseExtension(request *Request, extension time.Duration) {
	c := request.session.client
	m.mutex.Lock()
	defer m.unlock()
	if c.pushLeaseExtension.Swap(int64(extension)) != int64(extension) && c.recordedLease != 0 && m.findClient(c.key) == c {
		m.submitRecord(c)
	}
}

// retainPushLeaseExtension precedes the removal of c, whose guard still needs that time.
func (m *Manager) retainPushLeaseExtension(c *client) {
	if extension := time.Duration(c.pushLeaseExtension.Load()); extension > 0 {
		m.extensionByRemovedKey.Store(c.key, extension)
		time.AfterFunc(coherence.PushLeaseDuration+extension, func() { m.extensionByRemovedKey.Delete(c.key) })
	}
}

// GetPushLeaseExtension also covers a removed client, until its push lease has ended. It returns 0 for an unknown one.
func (m *Manager) GetPushLeaseExtension(key clientstate.Key) time.Duration {
	if c := m.findClient(key); c != nil {
		return time.Duration(c.pushLeaseExtension.Load())
	}
	value, _ := m.extensionByRemovedKey.Load(key)
	extension, _ := value.(time.Duration)
	return extension
}
