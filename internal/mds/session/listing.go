package session

import (
	"net/netip"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
)

// ClientSummary describes a client for operators.
type ClientSummary struct {
	Key         clientstate.Key
	Name        string
	Host        netip.Addr
	DataPath    clientstate.DataPath
	Certificate hostcert.Serial
}

// ListClients returns the clients that are confirmed or may still reclaim.
func (m *Manager) ListClients() (clients []ClientSummary) {
	for _, value := range m.clientByKey.Range {
		c := value.(*client)
		clients = append(clients, ClientSummary{Key: c.key, Name: c.formatName(), Host: c.host, DataPath: c.getDataPath(), Certificate: c.getCertificate()})
	}
	return clients
}

// GetOwnerID returns a client's owner ID, which is empty if the client is unknown.
func (m *Manager) GetOwnerID(key clientstate.Key) string {
	if c := m.findClient(key); c != nil {
		return c.owner
	}
	return ""
}

// GetName returns a client's name for operators, which is empty if the client is unknown.
func (m *Manager) GetName(key clientstate.Key) string {
	if c := m.findClient(key); c != nil {
		return c.formatName()
	}
	return ""
}

// GetHost returns a client's address, which is invalid if the client is unknown.
func (m *Manager) GetHost(key clientstate.Key) netip.Addr {
	if c := m.findClient(key); c != nil {
		return c.host
	}
	return netip.Addr{}
}
