package nfsserver

import (
	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
)

// maxRelayBytes limits the requests and the READ replies of all hosts whose I/O passes through the
// metadata server. A third of it is for large WRITEs. See journal/relayed-linux-hosts.md.
const maxRelayBytes = 384 << 20

// updateDataPath applies event to the client of the compound, and returns its data path.
func (c *compound) updateDataPath(event clientstate.PathEvent) clientstate.DataPath {
	if !c.hasRequest {
		return c.sessions.GetDataPath(c.client)
	}
	return c.sessions.UpdateDataPath(&c.request, event, c.peer.access.DeclaresLinuxSync)
}

// applyDataPath follows each SEQUENCE. Only the connections that carry file data share the
// relay's memory, so no other client ever waits for it.
func (c *compound) applyDataPath() {
	if c.updateDataPath(clientstate.EventRequest) != clientstate.PathDirect {
		c.connection.conn.JoinMemoryPool(c.relayMemory)
	}
}

// offersLayouts reports whether the mount that asks for the layout types may enable pNFS. A host that uses
// pNFS keeps the offer: a remount asks again, and would drop the layout driver beneath its layouts.
func (c *compound) offersLayouts() bool {
	return !c.wouldBypassTLS() && c.updateDataPath(clientstate.EventMount) != clientstate.PathRelayed
}

// wouldBypassTLS reports whether a layout, even an indirect one, would make a client with TLS send clear text.
func (c *compound) wouldBypassTLS() bool {
	return c.peer.certificate != hostcert.NoCertificate && c.profile.Has(clientstate.UsesKernelLayoutDriver)
}

func (c *compound) isRelayed() bool {
	return c.sessions.GetDataPath(c.client) == clientstate.PathRelayed
}
