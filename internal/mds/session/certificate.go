package session

import (
	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
)

func (c *client) getCertificate() hostcert.Serial { return hostcert.Serial(c.certificate.Load()) }

// GetCertificate returns the host certificate of a client's latest request, which can precede a restart.
func (m *Manager) GetCertificate(key clientstate.Key) (serial hostcert.Serial, found bool) {
	if c := m.findClient(key); c != nil {
		return c.getCertificate(), true
	}
	return hostcert.NoCertificate, false
}

// RecordCertificate notes that request has arrived on connection, which has the certificate serial.
// A queued request of a closed connection must not bring back a certificate that the client has replaced.
func (m *Manager) RecordCertificate(request *Request, connection Connection, serial hostcert.Serial) {
	if c := request.session.client; c.getCertificate() != serial && !connection.IsClosed() {
		m.ReplaceCertificate(c.key, serial)
	}
}

// ReplaceCertificate is RecordCertificate for a client that has bound a connection.
func (m *Manager) ReplaceCertificate(key clientstate.Key, serial hostcert.Serial) {
	m.mutex.Lock()
	defer m.unlock()
	if c := m.findClient(key); c != nil && c.certificate.Swap(uint64(serial)) != uint64(serial) && c.recordedLease != 0 {
		m.submitRecord(c)
	}
}
