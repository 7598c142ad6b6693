package session

import (
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// DestroyOtherSessions destroys the sessions that a client has abandoned for the session id.
func (m *Manager) DestroyOtherSessions(id nfs4.SessionID) {
	m.mutex.Lock()
	defer m.unlock()
	if kept := m.findSession(id); kept != nil {
		for _, s := range kept.client.getSessions() {
			if s != kept {
				m.removeSession(s)
			}
		}
	}
}
