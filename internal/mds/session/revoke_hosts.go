package session

import (
	"net/netip"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
)

// RevokeHosts ends the leases of the clients whose address and latest certificate match, and returns their count.
// They lose their locks. Their opens count as expired, so that they can open the same files again with the rights that remain.
func (m *Manager) RevokeHosts(matches func(netip.Addr, hostcert.Serial) bool) (revokedCount int) {
	for _, summary := range m.ListClients() {
		if matches(summary.Host, summary.Certificate) && m.revokeClientByKey(summary.Key, "an export rule or a revoked certificate has reduced its rights") {
			revokedCount++
		}
	}
	return revokedCount
}

// HasHost reports whether RevokeHosts would find a client.
func (m *Manager) HasHost(matches func(netip.Addr, hostcert.Serial) bool) bool {
	return slices.ContainsFunc(m.ListClients(), func(summary ClientSummary) bool { return matches(summary.Host, summary.Certificate) })
}

func (m *Manager) revokeClientByKey(key clientstate.Key, reason string) (found bool) {
	m.mutex.Lock()
	defer m.unlock()
	c := m.findClient(key)
	if c != nil {
		if m.grace.HasClient(key) {
			m.keeper.RecordMissedGrace(key, c.owner)
		}
		m.retainInheritedPushLease(c)
		m.expireClientAs(c, 0, reason)
	}
	return c != nil
}

// RecordRootTrust notes whether the connection of request trusts root. It reports whether that of the client's previous request did, and this one does not.
func (r *Request) RecordRootTrust(trustsRoot bool) (hasLostTrust bool) {
	wasTrusted := &r.session.client.wasRootTrusted
	return wasTrusted.Load() != trustsRoot && wasTrusted.Swap(trustsRoot) && !trustsRoot
}
