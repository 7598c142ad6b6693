package session

import "github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"

func (c *client) getDataPath() clientstate.DataPath { return clientstate.DataPath(c.dataPath.Load()) }

func (c *client) setDataPath(path clientstate.DataPath) { c.dataPath.Store(uint32(path)) }

// GetDataPath returns the data path of a client as of its latest request, which can
// precede a restart. That of an unknown client is clientstate.PathDirect.
func (m *Manager) GetDataPath(key clientstate.Key) clientstate.DataPath {
	if c := m.findClient(key); c != nil {
		return c.getDataPath()
	}
	return clientstate.PathDirect
}

// UpdateDataPath applies event to the client of request, and returns its data path. isDeclared
// is the option linux-sync of the export rule under which request arrived.
func (m *Manager) UpdateDataPath(request *Request, event clientstate.PathEvent, isDeclared bool) clientstate.DataPath {
	c := request.session.client
	if path := c.getDataPath(); !c.getProfile().Has(clientstate.FlushesPageCache) || path.ApplyEvent(event, isDeclared) == path {
		return path
	}
	m.mutex.Lock()
	defer m.unlock()
	path := c.getDataPath().ApplyEvent(event, isDeclared)
	m.saveDataPath(c, path)
	return path
}

// RecordMissingSync gives a client that uses pNFS the path clientstate.PathLacksSync.
func (m *Manager) RecordMissingSync(key clientstate.Key) {
	m.mutex.Lock()
	defer m.unlock()
	if c := m.findClient(key); c != nil {
		m.saveDataPath(c, clientstate.PathLacksSync)
	}
}

func (m *Manager) saveDataPath(c *client, path clientstate.DataPath) {
	c.setDataPath(path)
	// A revoked client must not get its record back.
	if c.recordedLease != 0 && m.findClient(c.key) == c {
		m.submitRecord(c)
	}
}
