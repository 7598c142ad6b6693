package session

import (
	"net/netip"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
)

// RevokeHosts ends the leases of the clients whose host matches, and returns their count.
func (m *Manager) RevokeHosts(matches func(netip.Addr) bool) (revokedCount int) {
	for _, summary := range m.ListClients() {
		if matches(summary.Host) && m.revokeClientByKey(summary.Key, "an export rule has reduced its rights") {
			revokedCount++
		}
	}
	return revokedCount
}

func (m *Manager) revokeClientByKey(key clientstate.Key, reason string) (found bool) {
	m.mutex.Lock()
	defer m.unlock()
	c := m.findClient(key)
	if c != nil {
		m.revokeClient(c, reason)
	}
	return c != nil
}
